package documents

import (
	"cmp"
	"net/http"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// checkAtomicGroup reports whether a parsed _bulk commits as one atomic group. With atomic=true, it
// refuses any other _bulk.
func (h *handlers) checkAtomicGroup(call *rest.Call, items []item) (isGroup bool, err error) {
	violation := findGroupViolation(items, len(call.Body))
	if !call.GetBool("atomic", false) {
		return violation == "", call.GetParameterError()
	}
	if violation != "" {
		return false, rest.NewArgumentError("[atomic] is true, but %s; nothing was applied", violation)
	}
	return true, nil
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
