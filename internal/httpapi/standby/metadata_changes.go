package standby

import (
	"maps"

	"google.golang.org/protobuf/proto"

	"syncset/internal/auth"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/standby"
	"syncset/internal/httpapi/catalog"
)

// maxUserChangeSize bounds the encoded users of one command.
const maxUserChangeSize = 256 << 10

// buildReplication returns the next command, or nil if index and the users already follow source. Revocations come first.
func buildReplication(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata, plan standby.UserPlan, aliases *protocol.AliasChange) (_ *protocol.MetadataReplication, err error) {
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
	if aliases != nil {
		change.AliasChange = aliases
	} else if stored := index.StandbyMetadata; stored.GetHasAllUsers() && stored.SourceClusterId == source.ClusterId && proto.Equal(change.Settings, index.Settings) {
		return nil, nil
	}
	return change, nil
}

// mergeSettings returns the next settings of index. To shorten a retention it first turns off the deletion protection, as the source has.
func mergeSettings(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata) (*protocol.IndexSettings, error) {
	definition := catalog.Definition{Settings: catalog.FormatIndexSettings(index.Settings), Mappings: source.Mappings}
	maps.DeleteFunc(definition.Settings, func(name, _ string) bool { return !catalog.IsSiteSetting(name) })
	for name, value := range source.Settings {
		if !catalog.IsSiteSetting(name) {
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
