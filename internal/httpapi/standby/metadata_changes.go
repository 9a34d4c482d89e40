package standby

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/auth"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/standby"
	"syncset/internal/httpapi/catalog"
)

// maxUserChangeSize bounds the encoded users of one command.
const maxUserChangeSize = 256 << 10

// siteSettingPatterns match the index settings that each site has for itself: they depend on its machines or repositories, or
// control the move between the sites.
var siteSettingPatterns = []string{
	catalog.SettingReplicaCount, catalog.SettingMinInSyncCopies, catalog.SettingDeferredMinInSyncCopies, cluster.SettingStandby, "index.blocks.*", "index.log_archive.*",
}

func isSiteSetting(name, _ string) bool {
	return slices.ContainsFunc(siteSettingPatterns, func(pattern string) bool { return catalog.MatchPattern(pattern, name) })
}

// buildReplication returns the next command, or nil if index and the users already follow source. Revocations come first.
func buildReplication(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata, plan standby.UserPlan, aliases []*protocol.Alias) (_ *protocol.MetadataReplication, err error) {
	users := &protocol.UserChanges{DeletedNames: plan.DeletedNames[:min(len(plan.DeletedNames), auth.MaxBatchSize)]}
	for size, i := 0, 0; size < maxUserChangeSize && i < len(plan.Users); i++ {
		users.Users, size = append(users.Users, plan.Users[i]), size+proto.Size(plan.Users[i])
	}
	change := &protocol.MetadataReplication{
		IndexUuid: index.Uuid, SourceClusterId: source.ClusterId, ExpectedSettings: index.Settings, Settings: index.Settings,
		HasAllUsers: len(users.DeletedNames) == len(plan.DeletedNames) && len(users.Users) == len(plan.Users),
	}
	if len(users.DeletedNames)+len(users.Users) > 0 {
		change.UserChanges = users
		return change, auth.PrepareReplicatedUsers(state, users)
	}
	if change.Settings, err = mergeSettings(state, index, source); err != nil {
		return nil, err
	}
	if !slices.EqualFunc(aliases, index.Aliases, isSameAlias) {
		change.AliasChange = &protocol.AliasChange{Indices: []*protocol.Index{{Uuid: index.Uuid, Aliases: aliases}}, BaseStateVersion: state.Version}
	} else if stored := index.StandbyMetadata; stored.GetHasAllUsers() && stored.SourceClusterId == source.ClusterId && proto.Equal(change.Settings, index.Settings) {
		return nil, nil
	}
	return change, nil
}

// mergeSettings returns the next settings of index. To shorten a retention it first turns off the deletion protection, as the source has.
func mergeSettings(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata) (*protocol.IndexSettings, error) {
	definition := catalog.Definition{Settings: catalog.FormatIndexSettings(index.Settings), Mappings: source.Mappings}
	maps.DeleteFunc(definition.Settings, func(name, value string) bool { return !isSiteSetting(name, value) })
	for name, value := range source.Settings {
		if !isSiteSetting(name, value) {
			definition.Settings[name] = value
		}
	}
	settings, err := definition.Resolve(state)
	if err == nil && state.CheckRetentionChange(index, settings) != nil {
		settings = proto.CloneOf(index.Settings)
		delete(settings.OtherSettings, cluster.SettingDeletionProtection)
	}
	return settings, err
}

func isSameAlias(a, b *protocol.Alias) bool { return proto.Equal(a, b) }

// selectAliases returns the aliases that index gets. An offered one that conflicts with another index, such as the standby
// from which the source has moved it, stays as index has it, and the error names the first conflict.
func selectAliases(state *cluster.State, index *protocol.Index, offered []*protocol.Alias) (_ []*protocol.Alias, conflict error) {
	if slices.EqualFunc(offered, index.Aliases, isSameAlias) {
		return offered, nil
	}
	next, aliasIndices := proto.CloneOf(index), state.GroupIndicesByAlias()
	next.Aliases = nil
	for _, alias := range offered {
		if err := findAliasConflict(state, index, alias, aliasIndices[alias.GetName()]); err != nil {
			conflict, alias = cmp.Or(conflict, err), index.FindAlias(alias.GetName())
		}
		if alias != nil {
			next.Aliases = catalog.PutAlias(next.Aliases, alias)
		}
	}
	if err := catalog.CheckAliases(state, next); err != nil { // The index still loses the aliases that the source has removed.
		return slices.DeleteFunc(next.Aliases, func(alias *protocol.Alias) bool { return index.FindAlias(alias.Name) == nil }), err
	}
	return next.Aliases, conflict
}

// findAliasConflict returns why index cannot have alias, whose current indices are aliasIndices, or nil.
func findAliasConflict(state *cluster.State, index *protocol.Index, alias *protocol.Alias, aliasIndices []*protocol.Index) error {
	name := alias.GetName()
	if state.GetOpenIndex(name) != nil {
		return fmt.Errorf("alias [%s] has the name of an index of this cluster", name)
	}
	for _, other := range aliasIndices {
		switch {
		case other.Uuid == index.Uuid:
		case index.FindAlias(name) == nil && !cluster.IsStandby(other) && !cluster.WasPromoted(other):
			return fmt.Errorf("alias [%s] belongs to this cluster's own index [%s]", name, other.Name)
		case alias.GetIsWriteIndex() && other.FindAlias(name).GetIsWriteIndex():
			return fmt.Errorf("alias [%s] still has the write index [%s]", name, other.Name)
		}
	}
	return nil
}
