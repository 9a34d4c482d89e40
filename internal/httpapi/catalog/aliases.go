package catalog

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// indexPlaceholder in an alias of a template stands for the name of the new index.
const indexPlaceholder = "{index}"

// ErrAliasChanged means that a name must be resolved again, in this process's current state.
var ErrAliasChanged = rest.NewError(http.StatusServiceUnavailable, "unavailable_shards_exception",
	"an alias or the mappings of the request have changed, and that change was not known in time; the request was not applied")

// aliasTable is the result of GroupIndicesByAlias for one state.
type aliasTable struct {
	stateVersion uint64
	indices      map[string][]*protocol.Index
}

// getAliasIndices is ListAliasIndices in this process's state, without a scan per request.
func (c *IndexResolver) getAliasIndices(name string) (_ []*protocol.Index, stateVersion uint64) {
	state, table := c.GetState(), c.aliasTable.Load()
	if table == nil || table.stateVersion != state.Version {
		table = &aliasTable{state.Version, state.GroupIndicesByAlias()}
		c.aliasTable.Store(table)
	}
	return table.indices[name], table.stateVersion
}

// WaitForAliasChange follows an OutcomeAliasChanged. It returns ErrAliasChanged unless this process has a state after
// aliasVersion by the deadline.
func (c *IndexResolver) WaitForAliasChange(aliasVersion uint64, deadline time.Time) error {
	if _, isNewer := c.WaitForState(deadline, func(state *cluster.State) bool { return state.Version > aliasVersion }); !isNewer {
		return ErrAliasChanged
	}
	return nil
}

// NewPendingFenceError replaces a refusal that an earlier, unacknowledged attempt of the same request may have caused. The
// client would take that refusal for the end of the change.
func NewPendingFenceError(refusal error) error {
	return rest.NewError(http.StatusServiceUnavailable, "timeout_exception",
		"an earlier change of these names is not enforced on every shard yet; repeat the request, which was not applied: %s", rest.ToError(refusal).Reason)
}

// CheckAliases is State.CheckAliases with OpenSearch's error types. It also checks the cluster version and the names.
func CheckAliases(state *cluster.State, replacements ...*protocol.Index) error {
	for _, index := range replacements {
		if err := validateAliases(index.Aliases); err != nil {
			return err
		}
	}
	refusal, isRefused := errors.AsType[*cluster.AliasError](state.CheckAliases(replacements))
	if !isRefused {
		return nil
	}
	errorTypes := [...]string{
		cluster.AliasHasIndexName: "invalid_alias_name_exception", cluster.IndexHasAliasName: "invalid_index_name_exception",
		cluster.AliasHasTwoWriteIndices: "illegal_state_exception", cluster.AliasCountExceeded: "illegal_argument_exception",
	}
	return rest.NewError(http.StatusBadRequest, errorTypes[refusal.Problem], "%s", refusal.Reason)
}

// AuthorizeAliases returns a 403 unless the client has the route's role on every name that replacements affect.
func AuthorizeAliases(call *rest.Call, state *cluster.State, replacements ...*protocol.Index) error {
	scope := state.GetAliasScope(replacements)
	for _, alias := range scope.Aliases {
		if err := call.Authorize(alias); err != nil {
			return err
		}
	}
	for _, index := range scope.Indices {
		if !call.IsAllowed(index.Name) {
			return rest.NewError(http.StatusForbidden, "security_exception", "a change of the aliases %s requires role [%s] on all of their indices", scope.Aliases, call.Route.Role)
		}
	}
	return nil
}

// validateAliases accepts only a result of PutAlias with valid names.
func validateAliases(aliases []*protocol.Alias) error {
	for i, alias := range aliases {
		if err := ValidateAliasName(alias.GetName()); err != nil {
			return err
		} else if i > 0 && aliases[i-1].Name >= alias.Name {
			return rest.NewArgumentError("alias [%s] follows [%s], expected increasing names", alias.Name, aliases[i-1].Name)
		}
	}
	return nil
}

// ValidateAliasName applies the rules for index names, except that an alias may have uppercase letters.
func ValidateAliasName(name string) error {
	if problem := describeInvalidName(name); problem != "" {
		return rest.NewError(http.StatusBadRequest, "invalid_alias_name_exception", "Invalid alias name [%.300s], %s", name, problem)
	}
	return nil
}

// PutAlias adds or replaces alias in a list in name order, which it may modify.
func PutAlias(aliases []*protocol.Alias, alias *protocol.Alias) []*protocol.Alias {
	position, exists := slices.BinarySearchFunc(aliases, alias.Name, protocol.CompareAliasName)
	if exists {
		return slices.Replace(aliases, position, position+1, alias)
	}
	return slices.Insert(aliases, position, alias)
}

// ParseAliasOption stores one member of an alias's definition in alias.
func ParseAliasOption(alias *protocol.Alias, name string, value gjson.Result) error {
	switch text := value.String(); {
	case name == "is_write_index" && (text == "true" || text == "false"):
		alias.IsWriteIndex = new(text == "true")
	case name == "is_write_index" && value.Type != gjson.Null:
		return rest.NewArgumentError("[is_write_index] is %.100s, expected true or false", value.Raw)
	case value.Type != gjson.Null && (name != "is_hidden" || text != "false"):
		return rest.NewUnsupportedError("[%.100s] in an alias", name)
	}
	return nil
}

// parseAliases parses the "aliases" member of an index definition.
func parseAliases(object gjson.Result) (aliases []*protocol.Alias, err error) {
	for name, options := range object.ForEach {
		alias := &protocol.Alias{Name: strings.Clone(name.Str)}
		if !options.IsObject() || len(aliases) == cluster.MaxAliasCount {
			return nil, rest.NewArgumentError("[aliases] must have at most %d members, each a JSON object", cluster.MaxAliasCount)
		}
		for option, value := range options.ForEach {
			if err := ParseAliasOption(alias, option.Str, value); err != nil {
				return nil, err
			}
		}
		aliases = PutAlias(aliases, alias)
	}
	return aliases, nil
}

// mergeAliases returns the aliases of a new index, whose own override those of its template.
func mergeAliases(indexName string, templated, overrides []*protocol.Alias) (aliases []*protocol.Alias) {
	for _, alias := range templated {
		aliases = PutAlias(aliases, &protocol.Alias{Name: strings.ReplaceAll(alias.Name, indexPlaceholder, indexName), IsWriteIndex: alias.IsWriteIndex})
	}
	for _, alias := range overrides {
		aliases = PutAlias(aliases, alias)
	}
	return aliases
}

// FormatAliases returns the value of an "aliases" member.
func FormatAliases(aliases []*protocol.Alias) map[string]map[string]bool {
	formatted := map[string]map[string]bool{}
	for _, alias := range aliases {
		if formatted[alias.Name] = map[string]bool{}; alias.IsWriteIndex != nil {
			formatted[alias.Name]["is_write_index"] = *alias.IsWriteIndex
		}
	}
	return formatted
}

// ListAliasNames returns the names of aliases, and never nil.
func ListAliasNames(aliases []*protocol.Alias) []string {
	names := []string{}
	for _, alias := range aliases {
		names = append(names, alias.Name)
	}
	return names
}
