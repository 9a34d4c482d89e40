package documents

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

// target is what the items with one index name share in one attempt. The name is resolved once, because a
// concurrent deletion could otherwise split an atomic group over two indices, or reorder the writes of one key.
type target struct {
	// name is that of an index or an alias, and indexName that of the index, as far as it is known.
	name, indexName string
	// aliasVersion is zero unless name is an alias.
	aliasVersion uint64
	// hasRole is set if the client has the route's role on the index.
	hasRole bool
	// isUsed, createsIndex, lacksRouting and requiresAlias are set if they hold for any authorized item.
	isUsed, createsIndex, lacksRouting, requiresAlias bool
	// maxExternalVersion is the highest of those items.
	maxExternalVersion uint64

	index *protocol.Index
	// err fails all items, and confirmationError those that index would refuse without asking a shard.
	err, confirmationError error
}

// routeItems authorizes the unfinished items, finds their shards and fills b.pending.
func (h *handlers) routeItems(call *rest.Call, b *batch, kind operation, deadline time.Time) {
	for range maxAttemptCount {
		b.resetRequests()
		h.collectTargets(call, b, kind)
		if isAliasChanged := h.resolveTargets(call, b.targets, deadline); !isAliasChanged {
			break
		}
	}
	for itemIndex := range b.items {
		item := &b.items[itemIndex]
		if item.isDone {
			continue
		}
		if err := b.targets[item.target].checkItem(item); err != nil {
			item.setError(err)
			item.isRefusedByIndex = b.targets[item.target].err == nil
			continue
		}
		keyStart := len(b.keyBytes)
		b.keyBytes = protocol.AppendKey(b.keyBytes, item.routing, item.id)
		item.write.Key, item.index = protocol.ViewKey(b.keyBytes[keyStart:]), b.targets[item.target].index
		item.shard = document.GetShardID(item.index, item.write.Key.GetRouting())
		b.pending = append(b.pending, pendingItem{item.shard, itemIndex})
	}
	slices.SortFunc(b.pending, func(left, right pendingItem) int {
		return cmp.Or(cmp.Compare(left.shard, right.shard), cmp.Compare(left.itemIndex, right.itemIndex))
	})
}

// collectTargets fills b.targets, and fails the forbidden items.
func (h *handlers) collectTargets(call *rest.Call, b *batch, kind operation) {
	position := 0
	for i := range b.items {
		item := &b.items[i]
		if item.isDone {
			continue
		}
		if name := item.getRequestedName(); len(b.targets) == 0 || b.targets[position].name != name {
			position = h.ensureTarget(call, b, name)
		}
		target := &b.targets[position]
		if err := target.admitItem(call, item); err != nil {
			item.setError(err)
			continue
		}
		item.target, target.isUsed = position, true
		target.createsIndex = target.createsIndex || target.hasRole && kind.createsIndex(item)
		target.lacksRouting = target.lacksRouting || item.routing == ""
		if target.requiresAlias = target.requiresAlias || item.requiresAlias; item.write.Condition.IsExternal() {
			target.maxExternalVersion = max(target.maxExternalVersion, item.write.Version)
		}
	}
}

// ensureTarget keeps the first target out of the map, which most requests therefore never touch.
func (h *handlers) ensureTarget(call *rest.Call, b *batch, name string) (position int) {
	position, isKnown := b.targetPositions[name]
	if isKnown || len(b.targets) > 0 && b.targets[0].name == name {
		return position
	}
	if len(b.targets) > 0 {
		b.targetPositions[name] = len(b.targets)
	}
	b.targets = append(b.targets, h.newTarget(call, name))
	b.aliasVersion = cmp.Or(b.aliasVersion, b.targets[len(b.targets)-1].aliasVersion) // A process's state only advances.
	return len(b.targets) - 1
}

// newTarget resolves name in this process's state. An alias is resolved before authorization, because grants apply to its index.
func (h *handlers) newTarget(call *rest.Call, name string) target {
	t := target{name: name, indexName: name, index: h.catalog.GetOpenIndex(name)}
	if t.index == nil {
		if t.index, t.aliasVersion, t.err = h.catalog.ResolveAlias(call, name, call.Route.Role == rest.RoleWrite); t.index != nil {
			t.indexName = t.index.Name
		}
	}
	t.hasRole = call.IsAllowed(t.indexName)
	return t
}

func (t *target) isAlias() bool {
	return t.aliasVersion != 0
}

// hasRefusedItem reports whether the index in this process's state refuses an item before it is sent.
func (t *target) hasRefusedItem() bool {
	return t.index != nil && (t.lacksRouting && t.index.Settings.IsRoutingRequired || t.requiresAlias && !t.isAlias() || t.isVersionAhead(t.maxExternalVersion))
}

// isVersionAhead reports whether the index that an alias resolves to refuses an external version.
func (t *target) isVersionAhead(version uint64) bool {
	return version != 0 && t.isAlias() && version > getMaxVersion(t.index)
}

// admitItem gives item the target's index name, and authorizes it. A refusal does not reveal the index of an alias.
func (t *target) admitItem(call *rest.Call, item *item) *rest.Error {
	if item.indexName, item.aliasName = t.indexName, ""; t.isAlias() {
		item.aliasName = t.name
	}
	if t.err != nil {
		return nil // ResolveAlias has authorized its error.
	}
	err := item.authorize(call, t.hasRole)
	if err != nil {
		item.indexName = t.name
	}
	return err
}

// authorizeWriteURL refuses a client that may neither write nor create the document. item.authorize decides the rest.
func (h *handlers) authorizeWriteURL(call *rest.Call) error {
	name, id := call.GetVariable("index"), call.GetVariable("id")
	isAllowed := func(indexName string) bool {
		return call.IsAllowed(indexName) || call.Principal.IsCreationAllowed(indexName, id, false)
	}
	if isAllowed(name) || h.catalog.HasAliasIndex(name, isAllowed) {
		return nil
	}
	if call.GetParameter("version_type") == "force" {
		call.DescribeChange("first_forced_document", name+"/"+id)
	}
	return call.NewForbiddenError(name)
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
		return rest.NewError(http.StatusForbidden, "security_exception", "[version_type=force] requires role [%s] on [%s]", rest.RoleAdmin, i.getRequestedName())
	}
	if i.write.IsMerge() {
		i.authorizeMerge(call)
	}
	isExternallyVersioned := i.write.Action == protocol.ActionIndex && i.write.Condition.IsExternal() && i.write.Origin == ""
	if hasRole || call.Route.Role == rest.RoleWrite && (i.write.Action == protocol.ActionCreate || isExternallyVersioned) &&
		call.Principal.IsCreationAllowed(i.indexName, i.id, isExternallyVersioned && !i.write.IsFirstVersion()) {
		return nil
	}
	return call.NewForbiddenError(i.getRequestedName())
}

// resolveTargets completes newTarget with the control plane, and reports whether a target must be resolved again.
func (h *handlers) resolveTargets(call *rest.Call, targets []target, deadline time.Time) (isAliasChanged bool) {
	var confirmIndices func() error
	for i := range targets {
		target := &targets[i]
		if !target.isUsed || target.err != nil {
			continue
		}
		if target.hasRefusedItem() {
			// No shard will see such an item, so none would reveal that another index or an alias has taken the name.
			if confirmIndices == nil {
				confirmIndices = sync.OnceValue(func() error { return h.catalog.ConfirmIndices(deadline) })
			}
			target.confirmationError = confirmIndices()
			target.index = h.catalog.GetOpenIndex(target.indexName)
		}
		if target.isAlias() && (target.index == nil || target.index.IsAliasOutdated(target.aliasVersion)) {
			target.err = catalog.ErrAliasChanged
		} else if target.index == nil && target.createsIndex {
			target.index, target.err = h.catalog.EnsureIndex(target.name, call.GetRequester(), deadline)
		} else if target.index == nil {
			target.index, target.err = h.catalog.FindUnresolvedName(target.name, deadline)
		}
		isAliasChanged = isAliasChanged || errors.Is(target.err, catalog.ErrAliasChanged)
	}
	return isAliasChanged
}

func newAliasRequiredError(name string) *rest.Error {
	return catalog.NewIndexNotFoundError(name, " and [require_alias] is set, but that name is no alias")
}

// checkItem returns why an item of the resolved target cannot be sent.
func (t *target) checkItem(item *item) error {
	switch {
	case item.requiresAlias && !t.isAlias() && (t.err == nil || rest.ToError(t.err).Status == http.StatusNotFound):
		return cmp.Or(t.confirmationError, error(newAliasRequiredError(t.name)))
	case t.err == nil && t.confirmationError != nil && item.write.Condition.IsExternal() && t.isVersionAhead(item.write.Version):
		return t.confirmationError
	case t.err != nil || item.routing != "" || !t.index.Settings.IsRoutingRequired:
		return t.err
	case t.confirmationError != nil:
		return t.confirmationError
	}
	return rest.NewError(http.StatusBadRequest, "routing_missing_exception", "routing is required for [%s]/[%s]", t.index.Name, item.id).
		AddDetail("index", t.index.Name).AddDetail("index_uuid", "_na_")
}
