package snapshots

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// settingRestoringIndices is a cluster setting that holds a restoreProgress until the last batch of a restore's indices
// is created. Deleting the earlier batches instead would fail for the same cause, or never run after a crash.
const settingRestoringIndices = "syncset.restoring_indices_of_request"

// restoreProgress lets a repeated request continue a restore that has created only some of its indices.
type restoreProgress struct {
	// requestKey identifies the snapshot and the request's body.
	requestKey string
	// creationTimeMs is that of each index of the restore.
	creationTimeMs int64
	// isStored is set if settingRestoringIndices has these values.
	isStored bool
}

// findRestoreProgress returns that of an interrupted restore with the same snapshot and body, or else a new one.
func findRestoreProgress(state *cluster.State, snapshotID string, body []byte) restoreProgress {
	requestKey := fmt.Sprintf("%s.%016x.", snapshotID, xxh3.Hash(body))
	timeText, isSameRequest := strings.CutPrefix(state.Settings[settingRestoringIndices], requestKey)
	if creationTimeMs, err := strconv.ParseInt(timeText, 10, 64); isSameRequest && err == nil {
		return restoreProgress{requestKey, creationTimeMs, true}
	}
	return restoreProgress{requestKey, time.Now().UnixMilli(), false}
}

// hasCreatedIndex reports whether the interrupted restore has created index, which may be nil.
func (p restoreProgress) hasCreatedIndex(index *protocol.Index) bool {
	return p.isStored && index.GetCreationTimeMs() == p.creationTimeMs && index.Origin != nil && index.Deletion == nil
}

func (p restoreProgress) formatSetting() string {
	return p.requestKey + strconv.FormatInt(p.creationTimeMs, 10)
}

func (r *request) storeRestoreProgress(value string) error {
	return r.catalog.SendChange(r.Call, newSettingsChange(map[string]string{settingRestoringIndices: value}))
}
