package catalog

import (
	"slices"

	"syncset/internal/core/cluster"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

// SettingDestructiveRequiresName is the cluster setting that, unless it is false, refuses the deletion of a pattern.
const SettingDestructiveRequiresName = "action.destructive_requires_name"

// RequireNames applies SettingDestructiveRequiresName to a comma-separated expression of indices or snapshots, as kind says.
func RequireNames(state *cluster.State, expression, kind string) error {
	if slices.ContainsFunc(rest.SplitList(expression), service.IsNamePattern) && state.Settings[SettingDestructiveRequiresName] != "false" {
		return rest.NewArgumentError("[%s] is a pattern, and the cluster setting [%s] is [true]; name each %s", expression, SettingDestructiveRequiresName, kind)
	}
	return nil
}
