package indices

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/monitoring"
	"syncset/internal/httpapi/rest"
)

// aliasResponseSize is charged to the memory budget for each alias of a response, beside its name.
const aliasResponseSize = 400

// maxUntimedMatchCount terms and aliases of an index are compared even after the deadline, so that timeout=0s works.
const maxUntimedMatchCount = 100_000

var errAliasTimeout = rest.NewError(http.StatusServiceUnavailable, "timeout_exception", "the aliases were not evaluated within the timeout; nothing was applied")

func (h *handlers) newAliasRoutes(timeouts []string) []rest.Route {
	changePaths, query := []string{"/{index}/_alias/{name}", "/{index}/_aliases/{name}"}, slices.Concat(timeouts, catalog.ExpansionParameters, []string{"local"})
	routes := []rest.Route{
		{Name: "indices.update_aliases", Methods: []string{http.MethodPost}, Paths: []string{"/_aliases"}, Role: rest.RoleAdmin,
			Parameters: timeouts, MaxBodySize: rest.MaxQueryBodySize, AuthorizeURL: rest.AuthorizeAnyIndex, Handle: h.handleUpdateAliases},
		{Name: "indices.put_alias", Methods: []string{http.MethodPut, http.MethodPost}, Role: rest.RoleAdmin,
			Paths:      append([]string{"/{index}/_alias", "/{index}/_aliases", "/_alias", "/_alias/{name}", "/_aliases/{name}"}, changePaths...),
			Parameters: timeouts, MaxBodySize: rest.MaxQueryBodySize, AuthorizeURL: h.catalog.AuthorizeExpression, Handle: h.handlePutAlias},
		{Name: "indices.delete_alias", Methods: []string{http.MethodDelete}, Paths: changePaths, Role: rest.RoleAdmin,
			Parameters: timeouts, Handle: h.handleDeleteAlias},
		{Name: "indices.get_alias", Methods: []string{http.MethodGet, http.MethodHead}, Role: rest.RoleRead,
			Paths: []string{"/_alias", "/_aliases", "/_alias/{name}", "/{index}/_alias", "/{index}/_alias/{name}"}, Parameters: query, Handle: h.handleGetAliases},
		{Name: "cat.aliases", Methods: []string{http.MethodGet}, Paths: []string{"/_cat/aliases", "/_cat/aliases/{name}"}, Role: rest.RoleRead,
			Parameters: slices.Concat(query, monitoring.TableParameters), Handle: h.handleCatAliases},
	}
	for i := range routes {
		routes[i].AuthorizesIndices = true
	}
	return routes
}

// selectAliases returns the aliases of index that terms select: names, patterns, _all and -exclusions. No term selects all.
func selectAliases(index *protocol.Index, terms []string, deadline time.Time) (selected []*protocol.Alias, err error) {
	for i, alias := range index.Aliases {
		if i*len(terms) > maxUntimedMatchCount && time.Now().After(deadline) {
			return nil, errAliasTimeout
		}
		isSelected := len(terms) == 0
		for _, term := range terms {
			if pattern, isExclusion := strings.CutPrefix(term, "-"); term == "_all" || catalog.MatchPattern(pattern, alias.Name) {
				isSelected = !isExclusion
			}
		}
		if isSelected {
			selected = append(selected, alias)
		}
	}
	return selected, nil
}

// listRequestedAliases returns the call's indices, each with only its name and the aliases that the call selects.
func (h *handlers) listRequestedAliases(call *rest.Call) ([]*protocol.Index, error) {
	state, err := h.catalog.GetRequestedState(call)
	if err != nil {
		return nil, err
	}
	indices, err := catalog.ExpandIndices(call, state)
	terms, size := rest.SplitList(call.GetVariable("name")), 0
	indices = slices.DeleteFunc(indices, func(index *protocol.Index) bool { return index.Deletion != nil })
	for i, index := range indices {
		aliases, err := selectAliases(index, terms, call.GetDeadline())
		if err != nil {
			return nil, err
		}
		indices[i] = &protocol.Index{Name: index.Name, Aliases: aliases}
		for _, alias := range indices[i].Aliases {
			size += aliasResponseSize + 4*(len(alias.Name)+len(index.Name))
		}
	}
	if err != nil {
		return nil, err
	}
	return indices, call.ReserveEstimatedMemory(size)
}

func (h *handlers) handleGetAliases(call *rest.Call) error {
	indices, err := h.listRequestedAliases(call)
	if err != nil {
		return err
	}
	terms, response := rest.SplitList(call.GetVariable("name")), map[string]any{}
	for _, index := range indices {
		if len(index.Aliases) > 0 || len(terms) == 0 {
			response[index.Name] = map[string]any{"aliases": catalog.FormatAliases(index.Aliases)}
		}
	}
	missingNames := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(terms))), func(term string) bool {
		return term == "_all" || strings.Contains(term, "*") || strings.HasPrefix(term, "-") ||
			slices.ContainsFunc(indices, func(index *protocol.Index) bool { return index.FindAlias(term) != nil })
	})
	if len(missingNames) > 0 {
		noun := "alias"
		if len(missingNames) > 1 {
			noun = "aliases"
		}
		call.Status, response["status"], response["error"] = http.StatusNotFound, http.StatusNotFound, noun+" ["+strings.Join(missingNames, ",")+"] missing"
	}
	return call.WriteJSON(response)
}

func (h *handlers) handleCatAliases(call *rest.Call) error {
	indices, err := h.listRequestedAliases(call)
	if err != nil {
		return err
	}
	var rows [][]any
	for _, index := range indices {
		for _, alias := range index.Aliases {
			isWriteIndex := "-"
			if alias.IsWriteIndex != nil {
				isWriteIndex = strconv.FormatBool(*alias.IsWriteIndex)
			}
			rows = append(rows, []any{alias.Name, index.Name, "-", "-", "-", isWriteIndex})
		}
	}
	return monitoring.WriteTable(call, "alias|a index|i|idx filter|f|fi routing.index|ri|routingIndex routing.search|rs|routingSearch is_write_index|w|isWriteIndex", rows)
}
