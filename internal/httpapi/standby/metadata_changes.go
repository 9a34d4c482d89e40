package standby

import (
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

// selectAliases returns the aliases that index gets. If offered conflicts with another index, such as the standby from which the
// source has moved an alias, it only loses some, and the error says why.
func selectAliases(state *cluster.State, index *protocol.Index, offered []*protocol.Alias) ([]*protocol.Alias, error) {
	if slices.EqualFunc(offered, index.Aliases, isSameAlias) {
		return offered, nil
	}
	next := proto.CloneOf(index)
	next.Aliases = offered
	err := catalog.CheckAliases(state, next)
	for alias, indices := range state.GroupIndicesByAlias() {
		if err != nil || next.FindAlias(alias) == nil || index.FindAlias(alias) != nil {
			continue
		}
		if i := slices.IndexFunc(indices, func(other *protocol.Index) bool { return !cluster.IsStandby(other) && !cluster.WasPromoted(other) }); i >= 0 {
			err = fmt.Errorf("alias [%s] belongs to this cluster's own index [%s]", alias, indices[i].Name)
		}
	}
	if err == nil {
		return offered, nil
	}
	// A write index must give up that role even so, or two standbys that exchange it would wait for each other.
	var kept []*protocol.Alias
	for _, alias := range index.Aliases {
		if replacement := next.FindAlias(alias.Name); replacement.GetIsWriteIndex() {
			kept = append(kept, alias)
		} else if replacement != nil {
			kept = append(kept, replacement)
		}
	}
	return kept, err
}
