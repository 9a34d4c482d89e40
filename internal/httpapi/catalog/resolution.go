package catalog

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// A name is resolved and authorized in this process's state, which may be old. If the request is then sent, a shard reveals
// that. A refusal reaches no shard, so it is final only after ConfirmState. See journal/name-resolution.md.

// optionalCheckTimeout bounds the catalog check of TryConfirmState while a leader is known. A loaded cluster answers within it.
const optionalCheckTimeout = 2 * time.Second

// ConfirmState is ConfirmIndices, once per call. Afterwards GetState has every change of an alias that was acknowledged before the call.
func (c *IndexResolver) ConfirmState(call *rest.Call) error {
	if !call.HasCheckedState {
		call.HasCheckedState, call.StateCheckError = true, c.ConfirmIndices(call.GetDeadline())
	}
	return call.StateCheckError
}

// TryConfirmState is ConfirmState for a call that has other items to send afterwards. It leaves them half of the remaining time,
// and gives up early if no leader of the control plane is known. After a failure, a later call checks again.
func (c *IndexResolver) TryConfirmState(call *rest.Call) error {
	if call.HasCheckedState {
		return call.StateCheckError
	}
	stepTimeout, checkTimeout := time.Until(call.GetDeadline())/4, optionalRefreshTimeout
	if c.GetLeaderName() != "" {
		_, _ = c.RefreshState(time.Now().Add(min(optionalRefreshTimeout, stepTimeout))) // The catalog check decides.
		checkTimeout = optionalCheckTimeout
	}
	_, err := c.ConfirmIndexList(time.Now().Add(min(checkTimeout, stepTimeout)))
	call.HasCheckedState = err == nil
	return err
}

// ConfirmRefusal returns the result of evaluate, which reads this process's state. Before a 400 or a 403 it calls ConfirmState,
// and evaluate again if the state has changed. A 404 needs the control plane, and is left to the caller.
func (c *IndexResolver) ConfirmRefusal(call *rest.Call, evaluate func() error) error {
	state := c.GetState()
	refusal := evaluate()
	if refusal == nil {
		return nil
	}
	if status := rest.ToError(refusal).Status; status != http.StatusBadRequest && status != http.StatusForbidden || call.GetBool("local", false) {
		return refusal
	}
	if err := c.ConfirmState(call); err != nil {
		return err
	}
	if c.GetState() == state {
		return refusal
	}
	return evaluate()
}

// Resolution is the meaning of a name, for a read or a write of one index, in one state of this process.
type Resolution struct {
	// Name is that of an index or an alias, and IndexName that of the index, as far as it is known.
	Name, IndexName string
	// Index is nil if the name is unknown, or if it is refused.
	Index *protocol.Index
	// AliasVersion is what the request must carry. It is zero unless Name is an alias.
	AliasVersion uint64
	// HasRole is set if the client has the route's role on IndexName. Grants apply to the index, not to its alias.
	HasRole bool
}

// IsAlias reports whether the name is that of an alias.
func (r *Resolution) IsAlias() bool {
	return r.AliasVersion != 0
}

// ResolveName refuses only an alias that has no single index for the call's route. The caller must confirm that refusal.
func (c *IndexResolver) ResolveName(call *rest.Call, name string) (r Resolution, refusal error) {
	r = Resolution{Name: name, IndexName: name, Index: c.GetOpenIndex(name)}
	if r.Index == nil {
		if indices, stateVersion := c.getAliasIndices(name); len(indices) > 0 {
			r.AliasVersion = stateVersion
			if r.Index, refusal = selectAliasIndex(call, name, indices); refusal != nil {
				return r, refusal
			}
			r.IndexName = r.Index.Name
		}
	}
	r.HasRole = call.IsAllowed(r.IndexName)
	return r, nil
}

// selectAliasIndex returns the one of an alias's indices that the call's route reaches.
func selectAliasIndex(call *rest.Call, alias string, indices []*protocol.Index) (*protocol.Index, error) {
	isWrite := call.Route.Role == rest.RoleWrite
	if isWrite {
		if index := cluster.FindWriteIndex(alias, indices); index != nil {
			return index, nil
		}
	} else if len(indices) == 1 {
		return indices[0], nil
	}
	isAllowed := func(index *protocol.Index) bool {
		return call.IsAllowed(index.Name) || isWrite && call.Principal.IsCreationAllowed(index.Name, "", false)
	}
	switch {
	case !slices.ContainsFunc(indices, isAllowed):
		return nil, NewForbiddenNameError(call, alias, true)
	case isWrite:
		return nil, rest.NewArgumentError("no write index is defined for alias [%s]; set [is_write_index] on one of its indices", alias)
	default:
		return nil, rest.NewArgumentError("alias [%s] has more than one index, and this request takes one; name the index, or search the alias", alias)
	}
}

// DescribeGrantTarget says on what a request for name needs a role. It does not reveal the indices of an alias.
func DescribeGrantTarget(name string, isAlias bool) string {
	if isAlias {
		return "each index that it reaches through the alias [" + name + "], not on the alias's name"
	}
	return "[" + name + "]"
}

// NewForbiddenNameError returns the 403 of a client that lacks the route's role on what name resolves to.
func NewForbiddenNameError(call *rest.Call, name string, isAlias bool) *rest.Error {
	role := "role [" + string(call.Route.Role) + "]"
	if call.Route.Role == rest.RoleWrite {
		role += ", or a role [create] that allows this write,"
	}
	return call.NewMissingRoleError(role, DescribeGrantTarget(name, isAlias))
}

// CheckNameGrant returns a 403 unless isAllowed holds for name, or for an index of the alias name. The caller must confirm that refusal.
func (c *IndexResolver) CheckNameGrant(call *rest.Call, name string, isAllowed func(indexName string) bool) error {
	if isAllowed(name) {
		return nil
	}
	indices, _ := c.getAliasIndices(name)
	if slices.ContainsFunc(indices, func(index *protocol.Index) bool { return isAllowed(index.Name) }) {
		return nil
	}
	return NewForbiddenNameError(call, name, len(indices) > 0)
}

// AuthorizeNames is for a Route.AuthorizeURL. It confirms a refusal of checkGrants, unless no alias could give the client access.
func (c *IndexResolver) AuthorizeNames(call *rest.Call, checkGrants func() error) error {
	if checkGrants() == nil {
		return nil
	}
	if err := rest.AuthorizeAnyIndex(call); err != nil {
		return err
	}
	return c.ConfirmRefusal(call, checkGrants)
}

// AuthorizeIndexVariable is a Route.AuthorizeURL for a path that names one index or alias. The handler authorizes the index.
func (c *IndexResolver) AuthorizeIndexVariable(call *rest.Call) error {
	return c.AuthorizeNames(call, func() error { return c.CheckNameGrant(call, call.GetVariable("index"), call.IsAllowed) })
}

// FindAliasedIndex is FindIndex for a name that may be an alias of one index, and authorizes that index. It is for a read in
// pages, which carries no AliasVersion, and whose client detects a change of the index by its uuid.
func (c *IndexResolver) FindAliasedIndex(call *rest.Call, name string) (*protocol.Index, error) {
	for isListConfirmed := false; ; isListConfirmed = true {
		var resolution Resolution
		err := c.ConfirmRefusal(call, func() (refusal error) {
			if resolution, refusal = c.ResolveName(call, name); refusal == nil && !resolution.HasRole {
				return NewForbiddenNameError(call, name, resolution.IsAlias())
			}
			return refusal
		})
		switch {
		case err != nil:
			return nil, err
		case resolution.Index == nil:
			if index, err := c.FindUnresolvedName(name, call.GetDeadline()); !errors.Is(err, ErrAliasChanged) {
				return index, err
			}
		case isListConfirmed || !resolution.IsAlias():
			return resolution.Index, nil
		default:
			if _, err := c.ConfirmIndexList(call.GetDeadline()); err != nil {
				return nil, err
			}
		}
	}
}
