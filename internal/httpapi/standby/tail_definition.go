package standby

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

const mappingsPartName = "mappings"

// definitionParts has the text of each replicated setting, each alias and the mappings of an index.
type definitionParts map[string]string

func getAliasPartName(name string) string { return "alias " + name }

func listDefinitionParts(settings map[string]string, mappings []byte, aliases []*protocol.Alias) definitionParts {
	parts := definitionParts{}
	maps.Copy(parts, settings)
	parts[mappingsPartName] = cmp.Or(string(mappings), "{}")
	for name, options := range catalog.FormatAliases(aliases) {
		text, _ := json.Marshal(options)
		parts[getAliasPartName(name)] = string(text)
	}
	return parts
}

func listIndexParts(index *protocol.Index) definitionParts {
	return listDefinitionParts(catalog.FormatReplicatedSettings(index.Settings), index.Settings.Mappings, index.Aliases)
}

// hashPart returns zero for a missing part, as a lookup in the result of hashParts does.
func (p definitionParts) hashPart(name string) uint64 {
	if p[name] == "" {
		return 0
	}
	return xxh3.HashString(p[name])
}

func (p definitionParts) hashParts() map[string]uint64 {
	hashes := map[string]uint64{}
	for name := range p {
		hashes[name] = p.hashPart(name)
	}
	return hashes
}

// newPendingTail returns the promotion of the fenced standby index, which has the last definition that it has copied.
func newPendingTail(state *cluster.State, index *protocol.Index) *protocol.StandbyPromotion {
	promotion := &protocol.StandbyPromotion{Phase: protocol.StandbyPromotion_TAIL_PENDING}
	if state.HasVersion(cluster.VersionSharedDefinition) {
		promotion.SharedDefinitionHashes, promotion.StateVersion = listIndexParts(index).hashParts(), state.Version
	}
	return promotion
}

// definitionMerge is a three-way merge of the old site's definition into a promoted index.
type definitionMerge struct {
	state  *cluster.State
	source *protocol.SourceMetadata
	// next is the index with the merged changes.
	next *protocol.Index
	// aliasReplacements are the indices that get new aliases, by name.
	aliasReplacements map[string]*protocol.Index
	// unmergedChanges describe the others for the operator.
	unmergedChanges []string
}

// planDefinitionMerge returns the next command, or nil once index has every change that it can take.
func planDefinitionMerge(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata) (_ *protocol.AdminRequest, unmergedChanges []string) {
	m := definitionMerge{state: state, source: source, next: proto.CloneOf(index), aliasReplacements: map[string]*protocol.Index{}}
	current, offered := listIndexParts(index), listDefinitionParts(source.Settings, source.Mappings, source.Aliases)
	shared, promotion := index.StandbyPromotion.SharedDefinitionHashes, m.next.StandbyPromotion
	names := slices.Concat(slices.Collect(maps.Keys(current)), slices.Collect(maps.Keys(offered)), slices.Collect(maps.Keys(shared)))
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		// If this site still has the shared retention, mergePart decides first, and the next plan sees its result.
		hasChangedAtBothSites := shared != nil && offered.hashPart(name) != shared[name] && current.hashPart(name) != shared[name]
		if name == catalog.SettingRetention && hasChangedAtBothSites && mayHaveExpiredDocuments(index) {
			promotion.HasExpiredRetainedDocuments = true
		}
		var err error
		switch {
		case shared != nil && offered.hashPart(name) == shared[name]:
		case current[name] == offered[name] && shared != nil: // A repeated recovery must not undo a later change.
			promotion.SharedDefinitionHashes[name] = offered.hashPart(name)
		case current[name] == offered[name]:
		case hasChangedAtBothSites:
			err = errors.New("both sites have changed it")
		case shared == nil && name != catalog.SettingRetention: // In doubt the longer retention applies, because an expiry is final.
			err = errors.New("the index was promoted before cluster version 6, so either site may have changed it")
		default:
			err = m.mergePart(name)
		}
		if err != nil {
			m.unmergedChanges = append(m.unmergedChanges, fmt.Sprintf("[%s] is %.200s at the old site, and stays %.200s: %s",
				name, cmp.Or(offered[name], "absent"), cmp.Or(current[name], "absent"), rest.ToError(err).Reason))
		}
	}
	return m.buildRequest(index), m.unmergedChanges
}

// mayHaveExpiredDocuments reports whether a document can have been due when the retention of index was last raised.
// Only a restored one has a stamp from before the start of the retention clock.
func mayHaveExpiredDocuments(index *protocol.Index) bool {
	return index.ExpiryWatermarkNs != nil && (*index.ExpiryWatermarkNs >= 0 || index.Origin != nil)
}

// mergePart gives m.next the source's value of the part with name, or returns why that is unsafe.
func (m *definitionMerge) mergePart(name string) error {
	for _, alias := range slices.Concat(m.source.Aliases, m.next.Aliases) {
		if name == getAliasPartName(alias.GetName()) {
			return m.addAlias(alias)
		}
	}
	definition := catalog.Definition{Settings: catalog.FormatIndexSettings(m.next.Settings), Mappings: m.next.Settings.Mappings}
	if name == mappingsPartName {
		if !hasAllFields(gjson.ParseBytes(m.source.Mappings), gjson.ParseBytes(definition.Mappings)) {
			return errors.New("the old site lacks a field of this one, so it has returned to an older cluster state")
		}
		definition.Mappings = m.source.Mappings
	} else if delete(definition.Settings, name); m.source.Settings[name] != "" {
		definition.Settings[name] = m.source.Settings[name]
	}
	settings, err := definition.Resolve(m.state)
	switch {
	case err != nil:
		return err
	case cluster.HasShorterRetention(&protocol.Index{Settings: settings}, m.next), name == catalog.SettingDeletionProtection && m.source.Settings[name] != "true":
		return errors.New("it could delete documents that this site has acknowledged")
	}
	m.next.Settings = settings
	return nil
}

// hasAllFields reports whether mappings has every field of earlier. No update removes one.
func hasAllFields(mappings, earlier gjson.Result) bool {
	for _, member := range []string{"properties", "fields"} {
		fields := mappings.Get(member).Map()
		for name, field := range earlier.Get(member).ForEach {
			if !fields[name.Str].Exists() || !hasAllFields(fields[name.Str], field) {
				return false
			}
		}
	}
	return true
}

// addAlias takes only a new name. Moving or removing an alias would redirect the clients that this site serves. All of its
// replicated indices get it in one change, because some of them would give wrong answers, and take another one's writes.
func (m *definitionMerge) addAlias(alias *protocol.Alias) error {
	if len(m.state.ListAliasIndices(alias.Name)) > 0 {
		return errors.New("clients of this site may use the alias")
	}
	replacements := maps.Clone(m.aliasReplacements)
	others := slices.DeleteFunc(slices.Clone(m.source.AliasIndices), func(other *protocol.Index) bool { return other.GetName() == m.next.Name })
	if len(m.source.AliasIndices) == 0 && len(m.listReplicatedIndices()) > 1 {
		return errors.New("the old site runs release 0.5.0, which does not report the alias's other indices")
	}
	for _, offered := range append(others, &protocol.Index{Name: m.next.Name, Aliases: []*protocol.Alias{alias}}) {
		added, index := offered.FindAlias(alias.Name), m.state.GetOpenIndex(offered.GetName())
		switch {
		case added == nil:
			continue
		case offered.Name != m.next.Name && !slices.Contains(m.listReplicatedIndices(), offered.Name):
			return fmt.Errorf("its index [%s] has no copy at this site", offered.Name)
		case index.GetStandbyPromotion().GetSharedDefinitionHashes()[getAliasPartName(alias.Name)] != 0:
			return fmt.Errorf("this site has removed it from index [%s]", offered.Name)
		}
		index = cmp.Or(replacements[offered.Name], index)
		replacements[offered.Name] = &protocol.Index{Name: offered.Name, Uuid: index.GetUuid(), Aliases: catalog.PutAlias(slices.Clone(index.GetAliases()), added)}
	}
	err := catalog.CheckAliases(m.state, slices.Collect(maps.Values(replacements))...)
	if err == nil {
		m.aliasReplacements = replacements
	}
	return err
}

// listReplicatedIndices returns the names of the indices that follow the source, or have followed it.
func (m *definitionMerge) listReplicatedIndices() (names []string) {
	for name, index := range m.state.Indices {
		if index.Deletion == nil && index.StandbyMetadata.GetSourceClusterId() == m.source.ClusterId {
			names = append(names, name)
		}
	}
	return names
}

// planSharedAliases returns the next change that marks an alias of the recovered index as shared in another index's pending
// tail, or nil. That tail would otherwise add the alias again after a client has removed it.
func (m *definitionMerge) planSharedAliases() *protocol.StandbyPromotionChange {
	for _, offered := range m.source.AliasIndices {
		other := m.state.GetOpenIndex(offered.GetName())
		if other.GetStandbyPromotion().GetSharedDefinitionHashes() == nil || other.Name == m.next.Name || !cluster.IsTailPending(other) ||
			other.StandbyMetadata.GetSourceClusterId() != m.source.ClusterId {
			continue
		}
		currentParts, offeredParts, promotion := listIndexParts(other), listDefinitionParts(nil, nil, offered.Aliases), proto.CloneOf(other.StandbyPromotion)
		for _, alias := range m.source.Aliases {
			if name := getAliasPartName(alias.GetName()); offeredParts[name] != "" && currentParts[name] == offeredParts[name] {
				promotion.SharedDefinitionHashes[name] = offeredParts.hashPart(name)
			}
		}
		if !proto.Equal(promotion, other.StandbyPromotion) {
			return &protocol.StandbyPromotionChange{IndexUuid: other.Uuid, Expected: other.StandbyPromotion, Replacement: promotion}
		}
	}
	return nil
}

func (m *definitionMerge) buildRequest(index *protocol.Index) *protocol.AdminRequest {
	switch otherChange := m.planSharedAliases(); {
	case !proto.Equal(m.next.Settings, index.Settings):
		update := &protocol.Index{Uuid: index.Uuid, Settings: m.next.Settings}
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_UpdateIndex{UpdateIndex: update}, ExpectedSettings: index.Settings}
	case len(m.aliasReplacements) > 0:
		change := &protocol.AliasChange{BaseStateVersion: m.state.Version}
		for _, next := range m.aliasReplacements {
			change.Indices = append(change.Indices, &protocol.Index{Uuid: next.Uuid, Aliases: next.Aliases})
		}
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeAliases{ChangeAliases: change}}
	case otherChange != nil:
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeStandbyPromotion{ChangeStandbyPromotion: otherChange}}
	case !proto.Equal(m.next.StandbyPromotion, index.StandbyPromotion):
		change := &protocol.StandbyPromotionChange{IndexUuid: index.Uuid, Expected: index.StandbyPromotion, Replacement: m.next.StandbyPromotion}
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeStandbyPromotion{ChangeStandbyPromotion: change}}
	default:
		return nil
	}
}

// mergeDefinition applies the old site's unsent changes of the settings, mappings and aliases, and adds to response what it cannot recover.
func (h *handlers) mergeDefinition(call *rest.Call, indexUUID string, source *protocol.SourceMetadata, response map[string]any) error {
	for hasRaisedRetention := false; ; {
		index, err := h.findWritableIndex(call, indexUUID, checkTailPending)
		if err != nil {
			return err
		}
		state := h.catalog.GetState()
		if state.Indices[index.Name] != index { // BaseStateVersion must be that of the aliases.
			continue
		}
		request, unmergedChanges := planDefinitionMerge(state, index, source)
		if request == nil {
			if unmergedChanges != nil {
				response["unmerged_changes"] = unmergedChanges
			}
			// An index that was promoted before cluster version 6 cannot record that.
			if index.StandbyPromotion.HasExpiredRetainedDocuments || hasRaisedRetention && mayHaveExpiredDocuments(index) {
				response["has_expired_retained_documents"] = true
			}
			return nil
		}
		hasRaisedRetention = hasRaisedRetention || request.GetUpdateIndex() != nil && cluster.HasShorterRetention(index, request.GetUpdateIndex())
		if err := h.catalog.SendChange(call, request); err != nil && !catalog.IsRefusal(err, protocol.AdminError_ADMIN_ERROR_CONFLICT) {
			return err
		}
	}
}
