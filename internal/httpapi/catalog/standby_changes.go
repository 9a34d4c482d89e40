package catalog

import (
	"bytes"
	"maps"
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// siteSettingPatterns match the index settings that each site has for itself: they depend on its machines or repositories, or
// control the move between the sites.
var siteSettingPatterns = []string{
	SettingReplicaCount, SettingMinInSyncCopies, SettingDeferredMinInSyncCopies, cluster.SettingStandby, "index.blocks.*", "index.log_archive.*",
}

// IsSiteSetting reports whether no replicator copies the index setting with name.
func IsSiteSetting(name string) bool {
	return slices.ContainsFunc(siteSettingPatterns, func(pattern string) bool { return MatchPattern(pattern, name) })
}

// FormatReplicatedSettings is FormatIndexSettings without the site's own settings.
func FormatReplicatedSettings(resolved *protocol.IndexSettings) Settings {
	settings := FormatIndexSettings(resolved)
	maps.DeleteFunc(settings, func(name, _ string) bool { return IsSiteSetting(name) })
	return settings
}

// CheckStandbySettings refuses next if index is a standby whose replicator would revert it. It allows the end of
// the deletion protection, without which the standby could not be deleted.
func CheckStandbySettings(index *protocol.Index, next *protocol.IndexSettings) error {
	if !cluster.IsUnpromotedStandby(index) {
		return nil
	}
	if !bytes.Equal(index.Settings.Mappings, next.Mappings) {
		return newStandbyChangeError(index, "the mappings")
	}
	current, requested := FormatReplicatedSettings(index.Settings), FormatReplicatedSettings(next)
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(current)), slices.Sorted(maps.Keys(requested))) {
		if current[name] != requested[name] && (name != SettingDeletionProtection || requested[name] == "true") {
			return newStandbyChangeError(index, "["+name+"]")
		}
	}
	return nil
}

// CheckStandbyAliases refuses replacements, which are as in CheckAliases, if they change the aliases of a standby.
func CheckStandbyAliases(state *cluster.State, replacements ...*protocol.Index) error {
	for _, next := range replacements {
		if index := state.Indices[next.Name]; cluster.IsUnpromotedStandby(index) && len(state.GetAliasScope([]*protocol.Index{next}).Aliases) > 0 {
			return newStandbyChangeError(index, "the aliases")
		}
	}
	return nil
}

func newStandbyChangeError(index *protocol.Index, subject string) error {
	return rest.NewArgumentError("index [%s] is a standby, whose replicator would revert the change; change %s at the source, or run `syncset promote-standby` first", index.Name, subject)
}
