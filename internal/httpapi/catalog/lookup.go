package catalog

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// NewIndexNotFoundError returns the 404 for name. explanation follows the standard reason.
func NewIndexNotFoundError(name, explanation string) *rest.Error {
	return rest.NewError(http.StatusNotFound, "index_not_found_exception", "no such index [%s]%s", name, explanation).
		AddDetail("index", name).AddDetail("resource.id", name).AddDetail("resource.type", "index_expression").AddDetail("index_uuid", "_na_")
}

func newAliasRefusal(alias string) error {
	return rest.NewArgumentError("[%s] is an alias, which is not accepted here; name its indices instead", alias)
}

// GetOpenIndex returns the index in this node's state, or nil if it is missing or being deleted.
func (c *IndexResolver) GetOpenIndex(name string) *protocol.Index {
	return c.GetState().GetOpenIndex(name)
}

// fetchIndex returns the index, or nil and a current state that lacks it. This node's state may lag
// behind the index's creation, so it tries a catalog check, which needs no control plane, and then a refresh.
// It returns ErrAliasChanged if name is an alias.
func (c *IndexResolver) fetchIndex(name string, deadline time.Time) (*protocol.Index, *cluster.State, error) {
	if index := c.GetOpenIndex(name); index != nil {
		return index, nil, nil
	}
	if _, err := c.ConfirmIndexList(deadline); err != nil {
		return nil, nil, err
	}
	if index := c.GetOpenIndex(name); index != nil {
		return index, nil, nil
	}
	state, err := c.RefreshAfterDeletion(name, deadline)
	if err != nil {
		return nil, nil, err
	}
	if len(state.ListAliasIndices(name)) > 0 {
		return nil, nil, ErrAliasChanged
	}
	return state.Indices[name], state, nil
}

// FindIndex returns the index, or a 404 once the control plane has confirmed that it is missing. It refuses an alias.
func (c *IndexResolver) FindIndex(name string, deadline time.Time) (*protocol.Index, error) {
	index, err := c.FindUnresolvedName(name, deadline)
	if errors.Is(err, ErrAliasChanged) {
		return nil, newAliasRefusal(name)
	}
	return index, err
}

// FindUnresolvedName is FindIndex for a caller that resolves aliases. It returns ErrAliasChanged if name proves to be one.
func (c *IndexResolver) FindUnresolvedName(name string, deadline time.Time) (*protocol.Index, error) {
	if err := checkExpressionSyntax(name); err != nil {
		return nil, err
	}
	if strings.ContainsAny(name, "*,") {
		return nil, NewIndexNotFoundError(name, "; this request takes one index name, not a pattern or a list")
	}
	if index, _, err := c.fetchIndex(name, deadline); index != nil || err != nil {
		return index, err
	}
	return nil, NewIndexNotFoundError(name, "")
}
