package documents

import (
	"cmp"
	"fmt"
	"net/http"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// checkAtomicGroup decides whether a parsed _bulk commits as one atomic group. With atomic=true, it
// refuses any other _bulk, and one with an invalid or forbidden item, before an index is created for it.
func (h *handlers) checkAtomicGroup(call *rest.Call, items []item) (writeOperation, error) {
	violation := findGroupViolation(items, len(call.Body))
	if !call.GetBool("atomic", false) {
		return writeOperation{isGroup: violation == ""}, call.GetParameterError()
	}
	if violation != "" {
		return writeOperation{}, rest.NewArgumentError("[atomic] is true, but %s; nothing was applied", violation)
	}
	err := h.catalog.ConfirmRefusal(call, func() error {
		target := h.newTarget(call, items[0].getRequestedName())
		for i := range items {
			if err := target.admitItem(call, &items[i]); err != nil {
				return newGroupRefusal(i, err)
			} else if items[i].refusesIndexName() && !target.IsAlias() {
				return newGroupRefusal(i, newAliasRequiredError(target.Name))
			}
		}
		return nil
	})
	if err != nil {
		return writeOperation{}, err
	}
	for i := range items {
		if items[i].err != nil {
			return writeOperation{}, newGroupRefusal(i, items[i].err)
		}
	}
	return writeOperation{isGroup: true, requiresValidItems: true}, nil
}

// checkGroup handles the items that routeItems has failed. A missing index is the result of every item.
func (o writeOperation) checkGroup(b *batch) error {
	for i := range b.items {
		switch failure := b.items[i].err; {
		case failure == nil || failure.Status == http.StatusNotFound && !b.items[i].isRefusedByState || failure.Type == versionAheadErrorType:
		case failure.Status >= http.StatusInternalServerError || failure.Status == http.StatusTooManyRequests:
			// The item may be valid, and its retry would be no part of the group.
			for _, pending := range b.pending {
				b.items[pending.itemIndex].setError(failure)
			}
			b.pending = b.pending[:0]
			return nil
		case o.requiresValidItems:
			return newGroupRefusal(i, failure)
		}
	}
	return nil
}

// newGroupRefusal returns the 400 or 403 for a request with atomic=true whose item failed.
func newGroupRefusal(itemIndex int, failure *rest.Error) *rest.Error {
	refusal := *failure
	if refusal.Status != http.StatusForbidden {
		refusal.Status = http.StatusBadRequest
	}
	refusal.Reason = fmt.Sprintf("[atomic] is true, but item [%d] is refused: %s; nothing was applied", itemIndex, failure.Reason)
	return &refusal
}

// findGroupViolation names the rule of atomic groups that a _bulk breaks, or returns "".
func findGroupViolation(items []item, bodySize int) string {
	if len(items) > protocol.MaxGroupWriteCount {
		return "the request has more than 16 items"
	}
	if bodySize > protocol.MaxGroupSize {
		return "the body exceeds 1 MiB"
	}
	for i := range items {
		if items[i].indexName != items[0].indexName {
			return "the items name more than one index"
		}
		if cmp.Or(items[i].routing, items[i].id) != cmp.Or(items[0].routing, items[0].id) {
			return "the items have more than one routing value"
		}
	}
	return ""
}

func newGroupTooLargeError() *rest.Error {
	return rest.NewError(http.StatusRequestEntityTooLarge, "content_too_long_exception",
		"an updated document exceeds the limit of %d bytes, or those of the atomic group together exceed %d bytes; the write was not applied",
		protocol.MaxSourceSize, protocol.MaxGroupMergeSize)
}
