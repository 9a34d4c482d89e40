package documents

import (
	"math"
	"net/http"
	"time"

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
func checkVersion(indexCatalog *catalog.IndexResolver, item *item) *rest.Error {
	if !item.write.Condition.IsExternal() {
		return nil
	}
	maxVersion := getMaxVersion(item.index)
	if item.write.Version <= maxVersion || indexCatalog.IsClockSkewed() {
		return nil
	}
	return item.newShardError(http.StatusBadRequest, versionAheadErrorType,
		"[%s]: version [%d] exceeds [%d], which is one hour from now in the [%s] of [%s]; correct the writer's clock",
		item.id, item.write.Version, maxVersion, catalog.SettingVersionTimeUnit, item.index.Settings.OtherSettings[catalog.SettingVersionTimeUnit])
}

// getMaxVersion returns the highest external version that index accepts now.
func getMaxVersion(index *protocol.Index) uint64 {
	if unit := catalog.GetVersionTimeUnit(index); unit != 0 {
		return uint64(time.Now().Add(maxVersionLead).UnixNano() / int64(unit))
	}
	return math.MaxUint64
}
