package node

import (
	"context"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/diskspace"
	"syncset/internal/engine"
	"syncset/internal/testutil"
)

// buildIndexedState has one shard, with member 1 and the recovering copy 2.
func buildIndexedState(t *testing.T, indexedFields string) *cluster.State {
	state, _, err := cluster.ApplyDelta(nil, &protocol.StateDelta{
		Version: 1, FormatVersion: 1,
		Indices: []*protocol.Index{{Name: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{
			ShardCount: 1, Mappings: []byte(`{"properties":{"time":{"type":"date"}}}`),
			OtherSettings: map[string]string{protocol.IndexedFieldsSetting: indexedFields},
		}}},
		Shards: []*protocol.Shard{{Id: 1, InSync: []*protocol.Copy{{Id: 1}}, Recovering: []*protocol.Copy{{Id: 2}}}},
	})
	requireNoError(t, err)
	return state
}

func TestDiskReportListsCopiesWithoutPostings(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := newMinimalOptions()
	s := &storage{environment: newEnvironment(ctx, &options), directory: &dataDirectory{}}
	s.space.MeasureUsage = func() diskspace.Usage { return diskspace.Usage{} }
	s.states.publishState(buildIndexedState(t, ""))
	var err error
	s.engine, _, err = engine.Open(engine.Options{Directory: "engine", FS: vfs.NewMem(), GetDefinitions: s.getDefinitions})
	requireNoError(t, err)
	defer s.engine.Close()
	s.engine.CreateCopy(1, 1)
	s.engine.Apply(1, []protocol.Entry{{Position: protocol.Position{Term: 1, SeqNo: 1}, Operation: protocol.OperationCreate, Key: protocol.NewKey("", "1"), Source: []byte(`{"time":1}`)}})
	s.engine.RequestFlush()
	testutil.WaitUntil(t, "the document is flushed", func() bool { return s.engine.GetBufferedSize() == 0 })
	incomingSizes := map[protocol.CopyID]int64{2: 1}
	if copyIDs := s.listUnindexedCopies(incomingSizes); copyIDs != nil {
		t.Fatalf("copyIDs=%v without a secondary index, expected none", copyIDs)
	}

	s.states.publishState(buildIndexedState(t, `["time"]`))
	if copyIDs := s.listUnindexedCopies(incomingSizes); !slices.Contains(copyIDs, 2) {
		t.Errorf("copyIDs=%v, expected the incoming copy 2 among them", copyIDs)
	}
	s.sendDiskReports(func(message *protocol.NodeMessage) {
		if copyIDs := message.DiskReport.UnindexedCopyIds; !slices.Equal(copyIDs, []protocol.CopyID{1}) {
			t.Errorf("UnindexedCopyIds=%v before the build, expected [1]", copyIDs)
		}
		cancel()
	})
	s.engine.SignalDefinitions()
	testutil.WaitUntil(t, "the build has ended", func() bool { return s.listUnindexedCopies(nil) == nil })
}
