package cluster

import (
	"maps"
	"strings"
)

// InternalSettingPrefix starts the cluster settings in which nodes record facts about this cluster. Every release
// stores them. The API does not show them, and a restore does not copy them.
const InternalSettingPrefix = "syncset.internal."

// GetPublicSettings returns a copy of the cluster settings, without the internal ones.
func (s *State) GetPublicSettings() map[string]string {
	settings := maps.Clone(s.Settings)
	maps.DeleteFunc(settings, func(name, _ string) bool { return strings.HasPrefix(name, InternalSettingPrefix) })
	return settings
}
