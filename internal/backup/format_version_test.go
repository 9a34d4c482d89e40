package backup

import (
	"testing"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

func TestSnapshotFailsIfTheClusterVersionRisesWhileItRuns(t *testing.T) {
	f := newExpiryFixture(t)
	for _, versions := range [][2]uint32{{cluster.Version5, cluster.Version5}, {cluster.Version5, cluster.Version6}, {cluster.Version6, cluster.Version6}} {
		snapshot := &service.Backup{FormatVersion: repository.SelectFormatVersion(cluster.BuildState(&protocol.StateDelta{ClusterVersion: versions[0]}))}
		f.node.state = cluster.BuildState(&protocol.StateDelta{ClusterVersion: versions[1]})
		err := snapshotJob{Service: f.Service}.checkFormatVersion(snapshot)
		if required := repository.GetRequiredClusterVersion(snapshot); required != versions[0] || (err == nil) != (versions[0] == versions[1]) {
			t.Errorf("versions=%v: the snapshot requires version %d, and the error is %v", versions, required, err)
		}
	}
}
