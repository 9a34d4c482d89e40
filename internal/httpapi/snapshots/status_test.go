package snapshots

import (
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

func TestStateOfASnapshotWithoutAResult(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{ClusterId: "this", Repositories: []*protocol.Repository{
		{Name: "backups", FailedTask: &protocol.SnapshotTask{SnapshotId: "failed", Failure: "disk full"}},
		{Name: "alias", Tasks: []*protocol.SnapshotTask{{SnapshotId: "running"}}},
	}})
	for _, c := range []struct {
		id, clusterID string
		age           time.Duration
		expected      string
	}{
		{"unknown", "other", time.Hour, stateInProgress}, {"running", "this", time.Hour, stateInProgress},
		{"starting", "this", 0, stateInProgress}, {"interrupted", "this", time.Hour, stateFailed}, {"failed", "this", 0, stateFailed},
	} {
		view := snapshotView{&service.Backup{ID: c.id, ClusterID: c.clusterID, StartTime: time.Now().Add(-c.age)}, "backups", state, time.Now()}
		if actual := view.getState(); actual != c.expected {
			t.Errorf("%+v has the state %s", c, actual)
		}
	}
}
