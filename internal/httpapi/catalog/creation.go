package catalog

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"slices"
	"strings"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// SettingAutoCreateIndex is the cluster setting that says which indices a write may create.
const SettingAutoCreateIndex = "action.auto_create_index"

// BuildCreation returns the request that creates an index from overrides, and from the template that matches name when it commits.
// If state has that name, it returns the request and the control plane's refusal.
func BuildCreation(state *cluster.State, name string, overrides Definition) (*protocol.AdminRequest, error) {
	index, err := buildIndex(state, name, overrides)
	if err != nil {
		return nil, err
	}
	request := &protocol.AdminRequest{Operation: &protocol.AdminRequest_CreateIndex{CreateIndex: index}}
	if state.Indices[name] != nil {
		refusal := state.CheckNewIndices(index)
		return request, &AdminRefusal{Code: refusal.Error, Reason: refusal.ErrorReason}
	}
	state.ExpectTemplate(request, findTemplate(state, name))
	return request, CheckAliases(state, index)
}

// autoCreateIndex creates the index of a write, and tries again after a concurrent change of its template.
func (c *IndexResolver) autoCreateIndex(state *cluster.State, name string, requester *protocol.Requester, deadline time.Time) error {
	for ; time.Now().Before(deadline); state = c.GetState() {
		request, err := BuildCreation(state, name, Definition{})
		if err != nil {
			return err
		}
		request.Requester = requester
		if _, err = c.SendAdminRequest(deadline, request); !IsRefusal(err, protocol.AdminError_ADMIN_ERROR_CONFLICT) {
			return err
		}
	}
	return rest.NewNoControlPlaneError("the timeout expired before index [%s] was created; this change was not applied", name)
}

func buildIndex(state *cluster.State, name string, overrides Definition) (*protocol.Index, error) {
	definition, err := ParseDefinition(jsonvalue.View(findTemplate(state, name).GetBody()).Get("template"))
	if err != nil {
		return nil, err
	}
	definition.applyOverrides(overrides)
	aliases := mergeAliases(name, definition.Aliases, overrides.Aliases)
	settings, err := definition.Resolve(state)
	return &protocol.Index{Name: name, Uuid: rand.Text(), CreationTimeMs: time.Now().UnixMilli(), Settings: settings, Aliases: aliases}, err
}

// BuildAutoCreatedIndex returns the index that a write to name creates in state, or why it creates none.
func BuildAutoCreatedIndex(state *cluster.State, name string) (*protocol.Index, error) {
	if err := cmp.Or(ValidateIndexName(name), checkAutoCreation(state, name)); err != nil {
		return nil, err
	}
	return buildIndex(state, name, Definition{})
}

func checkAutoCreation(state *cluster.State, name string) error {
	if rule := state.Settings[SettingAutoCreateIndex]; !isAutoCreationAllowed(rule, name) {
		return NewIndexNotFoundError(name, " and ["+SettingAutoCreateIndex+"] is ["+rule+"], which forbids creating it")
	}
	return nil
}

// EnsureIndex returns the index for a write, and creates it if that is allowed. No error means
// "outcome unknown", because the write has not been sent.
func (c *IndexResolver) EnsureIndex(name string, requester *protocol.Requester, deadline time.Time) (*protocol.Index, error) {
	if ValidateAliasName(name) != nil {
		return nil, ValidateIndexName(name)
	}
	index, state, err := c.fetchIndex(name, deadline)
	if index != nil || err != nil {
		return index, err
	}
	if err := cmp.Or(ValidateIndexName(name), checkAutoCreation(state, name)); err != nil {
		return nil, err
	}
	ownedName := strings.Clone(name) // name may refer to a pooled request body.
	select {
	case result := <-c.creations.DoChan(ownedName, func() (any, error) {
		return nil, c.autoCreateIndex(state, ownedName, requester, time.Now().Add(rest.DefaultTimeout))
	}):
		if index := c.GetState().Indices[name]; index != nil {
			return index, nil
		} else if len(c.GetState().ListAliasIndices(name)) > 0 {
			return nil, ErrAliasChanged
		}
		// An index that another request created may already be deleted again, and that request's user may have been refused.
		if result.Err != nil && !IsRefusal(result.Err, protocol.AdminError_ADMIN_ERROR_ALREADY_EXISTS) && !isRequesterRefusal(result.Err) &&
			rest.ToError(result.Err).Status < http.StatusInternalServerError {
			return nil, result.Err
		}
	case <-time.After(time.Until(deadline)):
	}
	return nil, rest.NewNoControlPlaneError("the creation of index [%s] was not confirmed; the write was not applied", name)
}

// isAutoCreationAllowed evaluates rule: true, false, or patterns with an optional + or - prefix, of
// which the first match decides.
func isAutoCreationAllowed(rule, name string) bool {
	if rule == "" || rule == "true" || rule == "false" {
		return rule != "false"
	}
	for pattern := range strings.SplitSeq(rule, ",") {
		if pattern = strings.TrimSpace(pattern); MatchPattern(strings.TrimLeft(pattern, "+-"), name) {
			return !strings.HasPrefix(pattern, "-")
		}
	}
	return false
}

// ValidateAutoCreateRule checks a value of SettingAutoCreateIndex.
func ValidateAutoCreateRule(rule string) error {
	for pattern := range strings.SplitSeq(rule, ",") {
		if rule != "" && strings.Trim(pattern, "+- ") == "" {
			return rest.NewArgumentError("setting [%s] is [%s], which has an empty pattern", SettingAutoCreateIndex, rule)
		}
	}
	return nil
}

// findTemplate returns the matching template with the highest priority, then the lowest name, or nil.
func findTemplate(state *cluster.State, indexName string) (best *protocol.Template) {
	for _, template := range state.Templates {
		isMatch := slices.ContainsFunc(template.IndexPatterns, func(pattern string) bool { return MatchPattern(pattern, indexName) })
		if isMatch && (best == nil || template.Priority > best.Priority || (template.Priority == best.Priority && template.Name < best.Name)) {
			best = template
		}
	}
	return best
}
