package documents

import (
	"net/http"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

const (
	// maxVersionLead is how far in the future a version may lie under index.version_time_unit.
	maxVersionLead        = time.Hour
	versionAheadErrorType = "version_in_future_exception"
)

// checkVersion refuses a routed write whose version would make later writes conflict until that time.
func checkVersion(indexCatalog *catalog.IndexResolver, item *item) error {
	if item.write.Condition == protocol.ConditionForce {
		return rest.RequireVersion(indexCatalog.GetState(), cluster.VersionClockChecks, "[version_type=force]")
	}
	if !item.write.Condition.IsExternal() {
		return nil
	}
	// An earlier release's primary would ignore the term. A recovery must not need finalize-upgrade, which needs every node.
	if state := indexCatalog.GetState(); item.write.IfPosition.Term != 0 && !state.HasVersion(cluster.Version4) {
		if names := state.ListOutdatedNodes(cluster.Version4); len(names) > 0 {
			return rest.NewArgumentError("[max_primary_term] needs every node upgraded, but node [%s] last ran the previous release", names[0])
		}
	}
	unit := catalog.GetVersionTimeUnit(item.index)
	if unit == 0 {
		return nil
	}
	maxVersion := uint64(time.Now().Add(maxVersionLead).UnixNano() / int64(unit))
	if item.write.Version <= maxVersion || indexCatalog.IsClockSkewed() {
		return nil
	}
	return item.newShardError(http.StatusBadRequest, versionAheadErrorType,
		"[%s]: version [%d] exceeds [%d], which is one hour from now in the [%s] of [%s]; correct the writer's clock",
		item.id, item.write.Version, maxVersion, catalog.SettingVersionTimeUnit, item.index.Settings.OtherSettings[catalog.SettingVersionTimeUnit])
}
