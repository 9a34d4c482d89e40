package standby

import (
	"maps"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
)

// newReplication returns a command that changes nothing, and records that index has the users of source.
func newReplication(index *protocol.Index, source *protocol.SourceMetadata) *protocol.MetadataReplication {
	return &protocol.MetadataReplication{IndexUuid: index.Uuid, SourceClusterId: source.ClusterId, ExpectedSettings: index.Settings, Settings: index.Settings, HasAllUsers: true}
}

// buildReplication returns the next command, or nil if the settings and aliases of index already follow source.
func buildReplication(state *cluster.State, index *protocol.Index, source *protocol.SourceMetadata, aliases *protocol.AliasChange) (_ *protocol.MetadataReplication, err error) {
	change := newReplication(index, source)
	if change.Settings, err = mergeSettings(state, index, source); err != nil || aliases == nil && proto.Equal(change.Settings, index.Settings) {
		return nil, err
	}
	change.AliasChange = aliases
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
