package node

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

func TestAppendWaitsForTheSyncMarker(t *testing.T) {
	for name, test := range map[string]struct {
		version, targetCopyCount uint32
		inSync                   []*protocol.Copy
	}{
		"moving shard without replicas": {cluster.Version5, 1, []*protocol.Copy{{Id: 1}, {Id: 2}}},
		"only in-sync copy":             {cluster.Version5, 3, []*protocol.Copy{{Id: 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			options := newMinimalOptions()
			options.DataDirectory = t.TempDir()
			s := startUnregisteredNode(t, options).role.(*storage)
			state := cluster.BuildState(&protocol.StateDelta{
				ClusterId: "cluster", Version: 1, ClusterVersion: test.version, RequiredVersion: test.version, LastShardId: 1,
				Shards: []*protocol.Shard{{Id: 1, TargetCopyCount: test.targetCopyCount, InSync: test.inSync}},
			})
			requireNoError(t, s.prepareForState(state, true))
			s.states.publishState(state)
			var previousMarker []byte
			for seqNo := uint64(1); seqNo <= 5; seqNo++ {
				previousPosition := s.log.GetSyncedPosition()
				s.AppendLog(1, 1, []protocol.Entry{{Position: protocol.Position{Term: 1, SeqNo: seqNo}}}, 0)
				s.log.Sync(0) // The event loop gets no report for this batch number.
				testutil.WaitUntil(t, "the batch is synced", func() bool { return s.log.GetSyncedPosition() != previousPosition })
				marker, err := os.ReadFile(filepath.Join(options.DataDirectory, logDirectoryName+".synced"))
				if err != nil || bytes.Equal(marker, previousMarker) {
					t.Fatalf("seqNo=%d is synced with err=%v, and without a new marker", seqNo, err)
				}
				previousMarker = marker
			}
		})
	}
}
