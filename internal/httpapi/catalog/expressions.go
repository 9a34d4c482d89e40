package catalog

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// ExpansionParameters are the query parameters of routes that take an index expression.
var ExpansionParameters = []string{"ignore_unavailable", "allow_no_indices", "expand_wildcards", "ignore_throttled"}

// maxUntimedComparisonCount index names are compared with terms even after the deadline, so that timeout=0s works.
const maxUntimedComparisonCount = 1_000_000

// AuthorizeExpression is a Route.AuthorizeURL that returns the 403 of ExpandIndices, unless an alias has an allowed index.
func (c *IndexResolver) AuthorizeExpression(call *rest.Call) error {
	terms, err := splitExpression(call.GetVariable("index"))
	if err != nil {
		return err
	}
	return c.AuthorizeNames(call, func() error {
		hasPattern := false
		for _, term := range terms {
			if isExclusion := hasPattern && strings.HasPrefix(term, "-"); !isExclusion && isForbiddenTerm(call, term) {
				if refusal := c.CheckNameGrant(call, term, call.IsAllowed); refusal != nil {
					return refusal
				}
			}
			hasPattern = hasPattern || strings.Contains(term, "*")
		}
		return rest.AuthorizeAnyIndex(call)
	})
}

func isForbiddenTerm(call *rest.Call, term string) bool {
	return !call.IsAllowed(term) && (term != "*" || call.Route.Role != rest.RoleRead)
}

// ResolveIndices expands the call's index expression in this node's state, which it also returns. Like
// FindIndex, it asks the control plane before a 404, and it confirms any other refusal. The result may lack an index
// that this node has not heard of if AllowsMissingIndices holds.
func (c *IndexResolver) ResolveIndices(call *rest.Call) (state *cluster.State, indices []*protocol.Index, err error) {
	err = c.ConfirmRefusal(call, func() (refusal error) {
		state = c.GetState()
		indices, refusal = ExpandIndices(call, state)
		return refusal
	})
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

// ResolveUsableIndices is ResolveIndices for a request that shards answer. It waits for the deletion of an index that
// the expression requires by name, whose lack of shards would otherwise give an empty result in place of a 404.
func (c *IndexResolver) ResolveUsableIndices(call *rest.Call) (*cluster.State, []*protocol.Index, error) {
	for {
		state, indices, err := c.ResolveIndices(call)
		position := slices.IndexFunc(indices, func(index *protocol.Index) bool {
			return index.Deletion != nil && slices.Contains(rest.SplitList(call.GetVariable("index")), index.Name)
		})
		if position < 0 || call.GetBool("ignore_unavailable", false) {
			return state, indices, err
		}
		if _, err := c.RefreshAfterDeletion(indices[position].Name, call.GetDeadline()); err != nil {
			return nil, nil, err
		}
	}
}

// ExpandIndices returns the indices, sorted by name, of the call's {index} variable: a
// comma-separated list of names, aliases, patterns and -exclusions. Without the variable, it returns all indices.
//
// A refusal reveals no index name: a grant must cover each name or pattern, and every index of an alias. A pattern omits
// the forbidden indices of the aliases that it matches. On a read route, "all indices" means those that the client may read.
func ExpandIndices(call *rest.Call, state *cluster.State) ([]*protocol.Index, error) {
	return expandExpression(call, state, call.GetVariable("index"), true)
}

// ExpandConcreteIndices is ExpandIndices for an expression that may not name an alias, and whose patterns match none.
func ExpandConcreteIndices(call *rest.Call, state *cluster.State, expression string) ([]*protocol.Index, error) {
	return expandExpression(call, state, expression, false)
}

// GetAliasVersion returns the AliasVersion for the reads of the indices that ExpandIndices returns.
func GetAliasVersion(call *rest.Call, state *cluster.State) uint64 {
	for term := range strings.SplitSeq(call.GetVariable("index"), ",") {
		if term != "" && term != "*" && term != "_all" && state.GetOpenIndex(term) == nil {
			return state.Version
		}
	}
	return 0
}

// expandAlias returns the indices of an alias that an expression names.
func expandAlias(call *rest.Call, alias string, indices []*protocol.Index, isAccepted bool) ([]*protocol.Index, error) {
	switch {
	case slices.ContainsFunc(indices, func(index *protocol.Index) bool { return !call.IsAllowed(index.Name) }):
		return nil, NewForbiddenNameError(call, alias, true)
	case isAccepted:
		return indices, nil
	case call.GetBool("ignore_unavailable", false):
		return nil, nil
	default:
		return nil, newAliasRefusal(alias)
	}
}

func expandExpression(call *rest.Call, state *cluster.State, expression string, acceptsAliases bool) (indices []*protocol.Index, err error) {
	ignoresMissing, allowsNone := call.GetBool("ignore_unavailable", false), call.GetBool("allow_no_indices", true)
	expandsPatterns, err := parseExpandWildcards(call)
	terms, termError := splitExpression(expression)
	if err = cmp.Or(err, termError, call.GetParameterError()); err != nil {
		return nil, err
	}
	hasPattern, comparisonCount := false, 0
	for _, term := range terms {
		if comparisonCount > maxUntimedComparisonCount && time.Now().After(call.GetDeadline()) {
			return nil, rest.NewError(http.StatusServiceUnavailable, "timeout_exception",
				"the %d terms of the index expression were not expanded within the timeout; the request was not applied", len(terms))
		}
		isExclusion := hasPattern && strings.HasPrefix(term, "-")
		if isExclusion {
			term = term[1:]
		}
		isPattern, isAllowed := strings.Contains(term, "*"), call.IsAllowed(term)
		hasPattern = hasPattern || isPattern
		isUnknownName := !isPattern && state.GetOpenIndex(term) == nil
		if hasPattern || isUnknownName {
			comparisonCount += len(state.Indices)
		}
		var aliasIndices []*protocol.Index
		if isUnknownName {
			aliasIndices = state.ListAliasIndices(term)
		}
		matchesAlias := func(index *protocol.Index) bool {
			return acceptsAliases && index.Deletion == nil && slices.ContainsFunc(index.Aliases, func(alias *protocol.Alias) bool { return MatchPattern(term, alias.Name) })
		}
		switch previousCount := len(indices); {
		case len(aliasIndices) > 0:
			if aliasIndices, err = expandAlias(call, term, aliasIndices, acceptsAliases && !isExclusion); err != nil {
				return nil, err
			}
			indices = append(indices, aliasIndices...)
		case !isAllowed && !isExclusion && isForbiddenTerm(call, term):
			return nil, call.NewForbiddenError(term)
		case isAllowed && !isPattern && state.Indices[term] == nil:
			// A misspelled exclusion must not leave the intended index in the list.
			if !ignoresMissing {
				return nil, NewIndexNotFoundError(term, "")
			}
		case isExclusion:
			indices = slices.DeleteFunc(indices, func(index *protocol.Index) bool { return MatchPattern(term, index.Name) || matchesAlias(index) })
		case !isPattern:
			indices = append(indices, state.Indices[term])
		default:
			for name, index := range state.Indices {
				if isMatch := MatchPattern(term, name); expandsPatterns && (isMatch && isAllowed || (isMatch || matchesAlias(index)) && call.IsAllowed(name)) {
					indices = append(indices, index)
				}
			}
			if len(indices) == previousCount && !allowsNone {
				return nil, NewIndexNotFoundError(term, "")
			}
		}
		if len(indices) > len(state.Indices) {
			indices = sortIndices(indices)
		}
	}
	if len(indices) == 0 && !allowsNone {
		return nil, NewIndexNotFoundError(expression, "")
	}
	return sortIndices(indices), nil
}

func splitExpression(expression string) ([]string, error) {
	if expression == "" || expression == "_all" {
		return []string{"*"}, nil
	}
	terms := rest.SplitList(expression)
	if len(terms) == 0 {
		return nil, rest.NewArgumentError("index expression [%s] names no index", expression)
	}
	for _, term := range terms {
		if strings.HasPrefix(term, "_") { // This includes _all within a list.
			return nil, ValidateIndexName(term)
		}
	}
	return terms, checkExpressionSyntax(expression)
}

// checkExpressionSyntax refuses the forms that OpenSearch would resolve, and that would match no index here.
func checkExpressionSyntax(expression string) error {
	switch {
	case strings.ContainsAny(expression, "<>"):
		return rest.NewUnsupportedError("date math in the index expression [%s]", expression)
	case strings.Contains(expression, ":"):
		return rest.NewUnsupportedError("a remote cluster in the index expression [%s]", expression)
	}
	return nil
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
