package documents

import (
	"net/http"
	"time"

	"syncset/internal/httpapi/catalog"
)

const (
	// maxVersionLead is how far in the future a version may lie under index.version_time_unit.
	maxVersionLead        = time.Hour
	versionAheadErrorType = "version_in_future_exception"
)

// checkVersion refuses a routed write whose version would make later writes conflict until that time.
func checkVersion(indexCatalog *catalog.IndexResolver, item *item) error {
	if !item.write.Condition.IsExternal() {
		return nil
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
