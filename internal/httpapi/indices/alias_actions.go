package indices

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// The kinds of aliasAction.
const (
	actionAdd         = "add"
	actionRemove      = "remove"
	actionRemoveIndex = "remove_index"
)

// aliasAction is one element of the "actions" of POST /_aliases.
type aliasAction struct {
	kind                string
	indexTerms, aliases []string
	// definition has the options of an added alias.
	definition protocol.Alias
	// mustExist is nil unless the request sets it.
	mustExist *bool
}

func (a *aliasAction) parseMembers(object gjson.Result) error {
	for _, names := range [...][2]string{{"index", "indices"}, {"alias", "aliases"}} {
		if object.Get(names[0]).Exists() && object.Get(names[1]).Exists() {
			return rest.NewArgumentError("the alias action [%s] has [%s] and [%s], expected one of them", a.kind, names[0], names[1])
		}
	}
	for key, value := range object.ForEach {
		texts, areScalars := jsonvalue.GetScalarTexts(value)
		switch name := key.Str; {
		case (name == "index" || name == "indices") && areScalars:
			a.indexTerms = texts
		case (name == "alias" || name == "aliases") && areScalars && a.kind != actionRemoveIndex:
			a.aliases = texts
		case name == "must_exist" && value.IsBool() && a.kind == actionRemove:
			a.mustExist = new(value.Bool())
		case a.kind != actionAdd:
			return rest.NewUnsupportedError("[%.100s] in the alias action [%s]", name, a.kind)
		default:
			if err := catalog.ParseAliasOption(&a.definition, name, value); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *aliasAction) validate() error {
	if len(a.indexTerms) == 0 || slices.Contains(a.indexTerms, "") || len(a.aliases) == 0 && a.kind != actionRemoveIndex {
		return rest.NewValidationError("the alias action [%s] lacks an index or an alias", a.kind)
	}
	for i, name := range a.aliases {
		if a.aliases[i] = strings.Clone(name); a.kind == actionRemove && name == "_all" {
			a.aliases[i] = "*"
		} else if err := catalog.ValidateAliasName(name); err != nil && a.kind == actionAdd {
			return err
		}
	}
	return nil
}

func (h *handlers) handleUpdateAliases(call *rest.Call) error {
	body, err := call.ParseBody()
	if err != nil {
		return err
	}
	elements := body.Get("actions")
	if len(body.Map()) != 1 || !elements.IsArray() || len(elements.Array()) == 0 {
		return rest.NewArgumentError("the body must have only [actions], with at least one action")
	}
	var actions []*aliasAction
	for _, element := range elements.Array() {
		members, action := element.Map(), &aliasAction{}
		for action.kind = range members {
			break
		}
		if len(members) != 1 || !slices.Contains([]string{actionAdd, actionRemove, actionRemoveIndex}, action.kind) || !members[action.kind].IsObject() {
			return rest.NewArgumentError("an alias action is %.200s, expected an object with one of [add], [remove] and [remove_index]", element.Raw)
		}
		if err := action.parseMembers(members[action.kind]); err != nil {
			return err
		}
		actions = append(actions, action)
	}
	return h.applyAliasActions(call, actions...)
}

func newPathAction(call *rest.Call, kind string) *aliasAction {
	return &aliasAction{kind: kind, indexTerms: rest.SplitList(call.GetVariable("index")), aliases: rest.SplitList(call.GetVariable("name"))}
}

func (h *handlers) handlePutAlias(call *rest.Call) error {
	body, err := call.ParseBody()
	action := newPathAction(call, actionAdd)
	if len(action.aliases) > 1 {
		return catalog.ValidateAliasName(call.GetVariable("name"))
	}
	if err := cmp.Or(err, action.parseMembers(body)); err != nil {
		return err
	}
	return h.applyAliasActions(call, action)
}

func (h *handlers) handleDeleteAlias(call *rest.Call) error {
	return h.applyAliasActions(call, newPathAction(call, actionRemove))
}

// applyAliasActions commits all actions or none. It fences their names even if they change nothing, because the
// request may repeat one that has timed out.
func (h *handlers) applyAliasActions(call *rest.Call, actions ...*aliasAction) error {
	var names, removedTerms []string
	for _, action := range actions {
		if err := action.validate(); err != nil {
			return err
		}
		if names = append(names, action.aliases...); action.kind == actionRemoveIndex {
			removedTerms = append(removedTerms, rest.SplitList(strings.Join(action.indexTerms, ","))...)
		}
	}
	if err := rest.AuthorizeAnyIndex(call); err != nil {
		return err
	}
	waitForFences := func(indexTerms []string) bool {
		return h.catalog.FenceAliases(slices.Concat(names, indexTerms), call.GetDeadline()) && h.catalog.WaitForWitnesses(call.GetDeadline())
	}
	plan := &aliasPlan{}
	err := h.catalog.CommitConditionalChange(call, func(state *cluster.State) (*protocol.AdminRequest, error) {
		plan = &aliasPlan{call: call, state: state, aliases: map[string][]*protocol.Alias{}}
		change, err := plan.buildChange(actions)
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeAliases{ChangeAliases: change}}, err
	})
	if err != nil && plan.mayRepeatChange && !waitForFences(removedTerms) {
		return catalog.NewPendingFenceError(err)
	} else if err != nil {
		return err
	}
	if call.DescribeChange("aliases", strings.Join(names, ",")); len(plan.deletedNames) > 0 {
		call.DescribeChange("deleted_indices", strings.Join(plan.deletedNames, ","))
	}
	isAcknowledged := waitForFences(plan.deletedNames)
	if isAcknowledged && !plan.hasEffect && len(plan.missingAliases) > 0 {
		return newAliasesMissingError(plan.missingAliases)
	}
	return call.WriteJSON(map[string]bool{"acknowledged": isAcknowledged})
}

func newAliasesMissingError(names []string) error {
	list := strings.Join(names, ",")
	return rest.NewError(http.StatusNotFound, "aliases_not_found_exception", "aliases [%s] missing", list).
		AddDetail("resource.id", list).AddDetail("resource.type", "aliases")
}

// aliasPlan evaluates the actions of one request in one state.
type aliasPlan struct {
	call  *rest.Call
	state *cluster.State
	// aliases has, by name, the resulting aliases of each index that an action selects.
	aliases      map[string][]*protocol.Alias
	deletedNames []string
	// missingAliases are from removals that matched nothing. They are an error unless hasEffect is set.
	missingAliases []string
	hasEffect      bool
	// requiredAliases are from a removal with must_exist that matched nothing in one of its indices.
	requiredAliases []string
	// mayRepeatChange is set if the plan has failed because something that an action removes is already gone.
	mayRepeatChange bool
	// pairCount bounds the memory of the additions.
	pairCount int
}

func (p *aliasPlan) buildChange(actions []*aliasAction) (*protocol.AliasChange, error) {
	for _, action := range actions {
		if err := p.applyAction(action); err != nil {
			return nil, err
		}
	}
	if p.mayRepeatChange = p.requiredAliases != nil; p.mayRepeatChange {
		return nil, newAliasesMissingError(p.requiredAliases)
	}
	change := &protocol.AliasChange{BaseStateVersion: p.state.Version}
	p.deletedNames = slices.Compact(slices.Sorted(slices.Values(p.deletedNames)))
	for _, name := range p.deletedNames {
		if _, isSelected := p.aliases[name]; isSelected {
			return nil, catalog.NewIndexNotFoundError(name, "; another action of the request removes it")
		}
		change.DeletedIndexUuids = append(change.DeletedIndexUuids, p.state.Indices[name].Uuid)
	}
	for _, name := range slices.Sorted(maps.Keys(p.aliases)) {
		change.Indices = append(change.Indices, &protocol.Index{Uuid: p.state.Indices[name].Uuid, Aliases: p.aliases[name]})
	}
	replacements, _ := p.state.BuildReplacements(change)
	return change, cmp.Or(catalog.AuthorizeAliases(p.call, p.state, replacements...), catalog.CheckStandbyAliases(p.state, replacements...), catalog.CheckAliases(p.state, replacements...))
}

func (p *aliasPlan) applyAction(action *aliasAction) error {
	expression := strings.Join(action.indexTerms, ",")
	indices, err := catalog.ExpandConcreteIndices(p.call, p.state, expression)
	if indices = slices.DeleteFunc(indices, func(index *protocol.Index) bool { return index.Deletion != nil }); err != nil || len(indices) == 0 {
		err = cmp.Or(err, error(catalog.NewIndexNotFoundError(expression, "")))
		p.mayRepeatChange = action.kind != actionAdd && rest.ToError(err).Status != http.StatusForbidden
		return err
	}
	hasMatch := action.kind != actionRemove
	for _, index := range indices {
		if time.Now().After(p.call.GetDeadline()) {
			return errAliasTimeout
		}
		switch action.kind {
		case actionAdd:
			for _, name := range action.aliases {
				p.aliases[index.Name] = catalog.PutAlias(p.getAliases(index), &protocol.Alias{Name: name, IsWriteIndex: action.definition.IsWriteIndex})
				if p.pairCount++; p.pairCount > cluster.MaxAliasCount {
					return rest.NewArgumentError("the actions add more than %d aliases", cluster.MaxAliasCount)
				}
			}
		case actionRemove:
			matches, err := selectAliases(index, action.aliases, p.call.GetDeadline())
			if err != nil {
				return err
			}
			hasMatch = p.removeAliases(index, action, catalog.ListAliasNames(matches)) || hasMatch
		default:
			if err := cmp.Or(catalog.RequireNames(p.state, expression, "index"), p.state.CheckDeletion(index)); err != nil {
				return rest.NewArgumentError("%s", rest.ToError(err).Reason)
			}
			p.deletedNames = append(p.deletedNames, index.Name)
		}
	}
	if p.hasEffect = p.hasEffect || hasMatch; !hasMatch {
		p.missingAliases = append(p.missingAliases, action.aliases...)
	}
	return nil
}

// getAliases returns a list that the caller may modify.
func (p *aliasPlan) getAliases(index *protocol.Index) []*protocol.Alias {
	if aliases, isSelected := p.aliases[index.Name]; isSelected {
		return aliases
	}
	return slices.Clone(index.Aliases)
}

// removeAliases removes names, the matches among the aliases that index had before the request, as OpenSearch does. With must_exist=false and
// no match, it takes the action's terms as names, and so also removes what an earlier action has added.
func (p *aliasPlan) removeAliases(index *protocol.Index, action *aliasAction, names []string) (hasMatch bool) {
	isRequired := action.mustExist != nil && *action.mustExist
	if len(names) == 0 && isRequired {
		p.requiredAliases = action.aliases
	} else if len(names) == 0 && action.mustExist != nil {
		names = action.aliases
	}
	for _, name := range names {
		aliases := p.getAliases(index)
		if position, exists := slices.BinarySearchFunc(aliases, name, protocol.CompareAliasName); exists {
			p.aliases[index.Name] = slices.Delete(aliases, position, position+1)
		} else if isRequired {
			p.requiredAliases = action.aliases
		}
	}
	return len(names) > 0
}
