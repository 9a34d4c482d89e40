package catalog

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

const maxNameLength = 255

// ExpansionParameters are the query parameters of routes that take an index expression.
var ExpansionParameters = []string{"ignore_unavailable", "allow_no_indices", "expand_wildcards"}

// MatchPattern reports whether name matches pattern, in which * stands for any text.
func MatchPattern(pattern, name string) bool {
	prefix, pattern, hasWildcard := strings.Cut(pattern, "*")
	name, isMatch := strings.CutPrefix(name, prefix)
	if !hasWildcard {
		return isMatch && name == ""
	}
	for isMatch {
		var literal string
		if literal, pattern, hasWildcard = strings.Cut(pattern, "*"); !hasWildcard {
			return strings.HasSuffix(name, literal)
		}
		_, name, isMatch = strings.Cut(name, literal)
	}
	return false
}

// ValidateIndexName applies OpenSearch's rules, and also refuses control characters.
func ValidateIndexName(name string) error {
	var problem string
	switch {
	case name == "" || len(name) > maxNameLength:
		problem = "must have 1 to 255 bytes"
	case name == "." || name == "..":
		problem = "must not be '.' or '..'"
	case strings.ContainsAny(name[:1], "_-+"):
		problem = "must not start with '_', '-' or '+'"
	case strings.ContainsAny(name, `\/*?"<>|,#: `) || strings.ContainsFunc(name, unicode.IsControl):
		problem = `must not contain a space, a control character or any of \/*?"<>|,#:`
	case strings.ToLower(name) != name:
		problem = "must be lowercase"
	default:
		return nil
	}
	return rest.NewError(http.StatusBadRequest, "invalid_index_name_exception", "Invalid index name [%s], %s", name, problem).
		AddDetail("index", name).AddDetail("index_uuid", "_na_")
}

// NewIndexNotFoundError returns the 404 for name. explanation follows the standard reason.
func NewIndexNotFoundError(name, explanation string) *rest.Error {
	return rest.NewError(http.StatusNotFound, "index_not_found_exception", "no such index [%s]%s", name, explanation).
		AddDetail("index", name).AddDetail("resource.id", name).AddDetail("resource.type", "index_expression").AddDetail("index_uuid", "_na_")
}

// fetchOpenIndex is GetOpenIndex with a catalog check before a nil result, which finds a newer index
// without the control plane.
func (c *Catalog) fetchOpenIndex(name string, deadline time.Time) (*protocol.Index, error) {
	if index := c.GetOpenIndex(name); index != nil {
		return index, nil
	}
	if _, err := c.ConfirmIndexList(deadline); err != nil {
		return nil, err
	}
	return c.GetOpenIndex(name), nil
}

// FindIndex returns the index or a 404. It asks the control plane before it reports an index as
// missing, because this node's state may lag behind the index's creation.
func (c *Catalog) FindIndex(name string, deadline time.Time) (*protocol.Index, error) {
	if index, err := c.fetchOpenIndex(name, deadline); index != nil || err != nil {
		return index, err
	}
	state, err := c.RefreshAfterDeletion(name, deadline)
	if err != nil {
		return nil, err
	}
	if index := state.Indices[name]; index != nil {
		return index, nil
	}
	return nil, NewIndexNotFoundError(name, "")
}

// ResolveIndices expands the call's index expression in this node's state, which it also returns. Like
// FindIndex, it asks the control plane before a 404. The result may lack an index that this node has
// not heard of if AllowsMissingIndices holds.
func (c *Catalog) ResolveIndices(call *rest.Call) (*cluster.State, []*protocol.Index, error) {
	state := c.GetState()
	indices, err := ExpandIndices(call, state)
	for _, getNewerState := range [...]func(time.Time) (*cluster.State, error){c.ConfirmIndexList, c.RefreshState} {
		if err == nil || rest.ToError(err).Status != http.StatusNotFound || call.GetBool("local", false) {
			break
		}
		if state, err = getNewerState(call.GetDeadline()); err == nil {
			indices, err = ExpandIndices(call, state)
		}
	}
	return state, indices, err
}

// AllowsMissingIndices reports whether the call's index expression can omit an index without an error.
func AllowsMissingIndices(call *rest.Call) bool {
	expression := call.GetVariable("index")
	return expression == "" || strings.Contains(expression, "*") || strings.Contains(expression, "_all") || call.GetBool("ignore_unavailable", false)
}

// ExpandIndices returns the indices, sorted by name, of the call's {index} variable: a
// comma-separated list of names, patterns and -exclusions. It authorizes each of them. Without the
// variable, it returns all indices; on a read route, only those that the client may read.
func ExpandIndices(call *rest.Call, state *cluster.State) (indices []*protocol.Index, err error) {
	expression := call.GetVariable("index")
	ignoresMissing, allowsNone := call.GetBool("ignore_unavailable", false), call.GetBool("allow_no_indices", true)
	expandsPatterns, err := parseExpandWildcards(call)
	if err = cmp.Or(err, call.GetParameterError()); err != nil {
		return nil, err
	}
	hasPattern, skipsForbidden := false, expression == "" && call.Route.Role == rest.RoleRead
	for term := range strings.SplitSeq(cmp.Or(expression, "*"), ",") {
		if term == "_all" {
			term = "*"
		}
		switch isPattern := strings.Contains(term, "*"); {
		case hasPattern && strings.HasPrefix(term, "-"):
			indices = slices.DeleteFunc(indices, func(index *protocol.Index) bool { return MatchPattern(term[1:], index.Name) })
			continue
		case isPattern:
			hasPattern = true
			for name, index := range state.Indices {
				if expandsPatterns && MatchPattern(term, name) && (!skipsForbidden || call.IsAllowed(name)) {
					indices = append(indices, index)
				}
			}
		case term == "":
			continue
		case !call.IsAllowed(term):
			return nil, call.NewForbiddenError(term)
		case state.Indices[term] != nil:
			indices = append(indices, state.Indices[term])
		case !ignoresMissing:
			return nil, NewIndexNotFoundError(term, "")
		}
		if len(indices) > len(state.Indices) {
			indices = sortIndices(indices)
		}
	}
	if slices.ContainsFunc(indices, func(index *protocol.Index) bool { return !call.IsAllowed(index.Name) }) {
		return nil, call.NewForbiddenError(expression)
	}
	if len(indices) == 0 && !allowsNone {
		return nil, NewIndexNotFoundError(expression, "")
	}
	return sortIndices(indices), nil
}

func sortIndices(indices []*protocol.Index) []*protocol.Index {
	slices.SortFunc(indices, func(left, right *protocol.Index) int { return strings.Compare(left.Name, right.Name) })
	return slices.Compact(indices)
}

// parseExpandWildcards reports whether patterns match anything. No index is closed or hidden.
func parseExpandWildcards(call *rest.Call) (expandsPatterns bool, err error) {
	states := call.GetList("expand_wildcards")
	for _, state := range states {
		if !slices.Contains([]string{"open", "all", "closed", "hidden", "none"}, state) {
			return false, rest.NewArgumentError("parameter [expand_wildcards] has the unknown value [%s]", state)
		}
	}
	return states == nil || slices.Contains(states, "open") || slices.Contains(states, "all"), nil
}
