package documents

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"time"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

// target is what the items with one index name share in one attempt. The name is resolved once, because a
// concurrent deletion could otherwise split an atomic group over two indices, or reorder the writes of one key.
type target struct {
	catalog.Resolution
	// isUsed and createsIndex are set if they hold for any authorized item.
	isUsed, createsIndex bool
	// isConfirmedByShard is set once a shard has executed one of the items, and has so accepted the name's meaning.
	isConfirmedByShard bool
	// err fails all items. It is from this process's state for an alias, and otherwise from the control plane's.
	err error
}

// routeItems authorizes the unfinished items, finds their shards and fills b.pending. If this process's state refuses an item,
// it confirms that state. If the state has changed, it routes all items again, so that a name has one meaning for them.
// If the confirmation fails and other items can be sent, it sets b.confirmationError, and their shards may still confirm the state.
func (h *handlers) routeItems(call *rest.Call, b *batch, kind operation, deadline time.Time) {
	for attemptCount := 1; ; attemptCount++ {
		state, isConfirmed, isLastAttempt := h.catalog.GetState(), call.HasCheckedState, attemptCount == maxAttemptCount
		b.resetRequests()
		h.collectTargets(call, b, kind)
		if isAliasChanged := h.resolveTargets(call, b.targets, deadline); isAliasChanged && !isLastAttempt {
			continue
		}
		var confirmationError error
		if hasStateRefusal := h.assignShards(call, b); hasStateRefusal {
			if len(b.pending) > 0 && !kind.requiresAllItems() {
				b.confirmationError = h.catalog.TryConfirmState(call)
			} else {
				confirmationError = h.catalog.ConfirmState(call)
			}
			if isOutdated := confirmationError == nil && b.confirmationError == nil && !isConfirmed && h.catalog.GetState() != state; isOutdated && !isLastAttempt {
				continue
			} else if isOutdated {
				confirmationError = catalog.ErrAliasChanged
			}
		}
		b.finishRefusedItems(confirmationError)
		return
	}
}

// assignShards adds each unfinished item to b.pending, or sets its err and adds it to b.refusedItems.
func (h *handlers) assignShards(call *rest.Call, b *batch) (hasStateRefusal bool) {
	for itemIndex := range b.items {
		item := &b.items[itemIndex]
		if item.isDone {
			continue
		}
		target := &b.targets[item.target]
		isRefusedByState := item.err != nil || target.err == nil || target.IsAlias()
		if item.err == nil {
			item.err = target.checkItem(item)
		}
		if item.err == nil {
			keyStart := len(b.keyBytes)
			b.keyBytes = protocol.AppendKey(b.keyBytes, item.routing, item.id)
			item.write.Key, item.index = protocol.ViewKey(b.keyBytes[keyStart:]), target.Index
			item.shard = document.GetShardID(item.index, item.write.Key.GetRouting())
			if call.Route.Role == rest.RoleWrite {
				item.err = checkVersion(h.catalog, item)
			}
		}
		if item.isRefusedByState = item.err != nil && isRefusedByState; item.err == nil {
			b.pending = append(b.pending, pendingItem{item.shard, itemIndex})
		} else {
			b.refusedItems, hasStateRefusal = append(b.refusedItems, itemIndex), hasStateRefusal || isRefusedByState
		}
	}
	slices.SortFunc(b.pending, func(left, right pendingItem) int {
		return cmp.Or(cmp.Compare(left.shard, right.shard), cmp.Compare(left.itemIndex, right.itemIndex))
	})
	return hasStateRefusal
}

// finishRefusedItems replaces the refusals of this process's state by confirmationError, unless that is nil.
func (b *batch) finishRefusedItems(confirmationError error) {
	for _, itemIndex := range b.refusedItems {
		item := &b.items[itemIndex]
		if item.isDone = true; item.isRefusedByState && confirmationError != nil {
			item.setError(confirmationError)
		}
	}
}

// failUnconfirmedRefusals ends an attempt. It gives b.confirmationError to the refused items of each name that no shard has confirmed.
func (b *batch) failUnconfirmedRefusals() {
	if b.confirmationError == nil {
		return
	}
	for _, pending := range b.pending {
		if item := &b.items[pending.itemIndex]; item.isDone && (item.err == nil || item.err.Status == http.StatusConflict || item.err.Status == http.StatusNotFound) {
			b.targets[item.target].isConfirmedByShard = true
		}
	}
	for _, itemIndex := range b.refusedItems {
		if item := &b.items[itemIndex]; item.isRefusedByState && !b.targets[item.target].isConfirmedByShard {
			item.setError(b.confirmationError)
		}
	}
}

// collectTargets fills b.targets, and sets the err of each unfinished item to the result of its authorization.
func (h *handlers) collectTargets(call *rest.Call, b *batch, kind operation) {
	position := 0
	for i := range b.items {
		item := &b.items[i]
		if item.isDone {
			continue
		}
		if name := item.getRequestedName(); len(b.targets) == 0 || b.targets[position].Name != name {
			position = h.ensureTarget(call, b, name)
		}
		target := &b.targets[position]
		if item.target, item.err = position, target.admitItem(call, item); item.err == nil {
			target.isUsed, target.createsIndex = true, target.createsIndex || target.HasRole && kind.createsIndex(item)
		}
	}
}

// ensureTarget keeps the first target out of the map, which most requests therefore never touch.
func (h *handlers) ensureTarget(call *rest.Call, b *batch, name string) (position int) {
	position, isKnown := b.targetPositions[name]
	if isKnown || len(b.targets) > 0 && b.targets[0].Name == name {
		return position
	}
	if len(b.targets) > 0 {
		b.targetPositions[name] = len(b.targets)
	}
	b.targets = append(b.targets, h.newTarget(call, name))
	b.aliasVersion = cmp.Or(b.aliasVersion, b.targets[len(b.targets)-1].AliasVersion) // A process's state only advances.
	return len(b.targets) - 1
}

func (h *handlers) newTarget(call *rest.Call, name string) (t target) {
	t.Resolution, t.err = h.catalog.ResolveName(call, name)
	return t
}

// admitItem gives item the target's index name, and authorizes it. A refusal does not reveal the index of an alias.
func (t *target) admitItem(call *rest.Call, item *item) *rest.Error {
	if item.indexName, item.aliasName = t.IndexName, ""; t.IsAlias() {
		item.aliasName = t.Name
	}
	if t.err != nil {
		return nil // ResolveName has authorized its error.
	}
	err := item.authorize(call, t.HasRole)
	if err != nil {
		item.indexName = t.Name
	}
	return err
}

// authorizeWriteURL refuses a client that may neither write nor create the document. item.authorize decides the rest.
func (h *handlers) authorizeWriteURL(call *rest.Call) error {
	name, id := call.GetVariable("index"), call.GetVariable("id")
	isAllowed := func(indexName string) bool {
		return call.IsAllowed(indexName) || call.Principal.IsCreationAllowed(indexName, id, false)
	}
	err := h.catalog.AuthorizeNames(call, func() error { return h.catalog.CheckNameGrant(call, name, isAllowed) })
	if err != nil && call.GetParameter("version_type") == "force" {
		call.DescribeChange("first_forced_document", name+"/"+id)
	}
	return err
}

// authorizeBulkURL logs its refusal as a change, because the unread body may have forced writes.
func authorizeBulkURL(call *rest.Call) error {
	err := rest.AuthorizeAnyIndex(call)
	if err != nil {
		call.DescribeChange("is_body_read", false)
	}
	return err
}

// authorize also admits two kinds of write from a client that lacks the route's role. Neither returns stored content.
func (i *item) authorize(call *rest.Call, hasRole bool) *rest.Error {
	if i.write.Condition == protocol.ConditionForce {
		call.DescribeChange("first_forced_document", i.indexName+"/"+i.id)
	}
	if i.write.Condition == protocol.ConditionForce && call.Principal != nil && !call.Principal.IsAllowed(rest.RoleAdmin, i.indexName) {
		return rest.NewError(http.StatusForbidden, "security_exception", "[version_type=force] requires role [%s] on %s",
			rest.RoleAdmin, catalog.DescribeGrantTarget(i.getRequestedName(), i.aliasName != ""))
	}
	if i.write.IsMerge() {
		i.authorizeMerge(call)
	}
	isExternallyVersioned := i.write.Action == protocol.ActionIndex && i.write.Condition.IsExternal() && i.write.Origin == ""
	if hasRole || call.Route.Role == rest.RoleWrite && (i.write.Action == protocol.ActionCreate && !i.write.IsMerge() || isExternallyVersioned) &&
		call.Principal.IsCreationAllowed(i.indexName, i.id, isExternallyVersioned && !i.write.IsFirstVersion()) {
		return nil
	}
	return catalog.NewForbiddenNameError(call, i.getRequestedName(), i.aliasName != "")
}

// resolveTargets asks the control plane for the names that this process's state lacks, and reports whether one has proved to be an alias.
func (h *handlers) resolveTargets(call *rest.Call, targets []target, deadline time.Time) (isAliasChanged bool) {
	for i := range targets {
		target := &targets[i]
		switch {
		case !target.isUsed || target.err != nil || target.Index != nil:
			continue
		case target.createsIndex:
			target.Index, target.err = h.catalog.EnsureIndex(target.Name, call.GetRequester(), deadline)
		default:
			target.Index, target.err = h.catalog.FindUnresolvedName(target.Name, deadline)
		}
		isAliasChanged = isAliasChanged || errors.Is(target.err, catalog.ErrAliasChanged)
	}
	return isAliasChanged
}

func newAliasRequiredError(name string) *rest.Error {
	return catalog.NewIndexNotFoundError(name, " and [require_alias] is set, but that name is no alias")
}

// checkItem returns why an item of the resolved target cannot be sent.
func (t *target) checkItem(item *item) *rest.Error {
	switch {
	case item.refusesIndexName() && !t.IsAlias() && (t.err == nil || rest.ToError(t.err).Status == http.StatusNotFound):
		return newAliasRequiredError(t.Name)
	case t.err != nil:
		return rest.ToError(t.err)
	case item.routing != "" || !t.Index.Settings.IsRoutingRequired:
		return nil
	}
	return rest.NewError(http.StatusBadRequest, "routing_missing_exception", "routing is required for [%s]/[%s]", t.Index.Name, item.id).
		AddDetail("index", t.Index.Name).AddDetail("index_uuid", "_na_")
}
