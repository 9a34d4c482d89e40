package backup

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/engine"
	"syncset/internal/testutil"
)

func TestUploadsWaitForPinnedMemory(t *testing.T) {
	e, _, err := engine.Open(engine.Options{FS: vfs.NewMem(), Directory: "engine", MemoryBudget: 1 << 30, Logger: slog.New(slog.DiscardHandler)})
	testutil.RequireNoError(t, err)
	defer e.Close()
	e.CreateCopy(1, 1)
	e.Apply(1, []protocol.Entry{{
		Position: protocol.Position{Term: 1, SeqNo: 1}, Operation: protocol.OperationCreate, Version: 1, Key: protocol.NewKey("parcel", "scan"), Source: []byte("{}"),
	}})
	s := NewService(Options{Engine: e})
	pinnedBytes := s.uploads.getLimits("location").pinnedBytes
	source, closeSource, err := s.openSource(t.Context(), 1, pinnedBytes)
	testutil.RequireNoError(t, err)
	isUncharged := pinnedBytes.TryAcquire(maxPinnedSize)
	closeSource()
	if isUncharged || !pinnedBytes.TryAcquire(maxPinnedSize) {
		t.Fatalf("isUncharged=%t, expected a charge that ends with closeSource", isUncharged)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, _, err := s.openSource(ctx, 1, pinnedBytes); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("openSource returned err=%v at maxPinnedSize, expected it to wait", err)
	}
	// ctx has expired, so this call fails if it waits for more than the source's size.
	pinnedBytes.Release(source.GetPinnedSize())
	_, closeSource, err = s.openSource(ctx, 1, pinnedBytes)
	testutil.RequireNoError(t, err)
	closeSource()
}

func TestEachLocationKeepsItsRateLimit(t *testing.T) {
	limits, transfers := &transferLimits{}, map[uint64]repository.Transfer{}
	for location, bytesPerSecond := range map[string]uint64{"slow": 1000, "fast": 1 << 30} {
		testutil.RequireNoError(t, limits.runTransfer(t.Context(), &repository.Repository{LocationSetting: location}, repository.Shard{}, bytesPerSecond,
			func(transfer repository.Transfer) error {
				transfers[bytesPerSecond] = transfer
				return nil
			}))
	}
	for expected, transfer := range transfers {
		if limit := transfer.Limiter.Limit(); uint64(limit) != expected {
			t.Errorf("limit=%v, expected %d", limit, expected)
		}
	}
}

func TestReservedTermOfAHandoffBelongsToTheCurrentHistory(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{
		ClusterVersion: cluster.LatestVersion,
		Indices:        []*protocol.Index{{Name: "scans", Uuid: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 1}}},
		Shards:         []*protocol.Shard{{Id: 1, HistoryId: 3, PrimaryTerm: 4, PrimaryCopyId: 1, SuccessorCopyId: 2, InSync: []*protocol.Copy{{Id: 1, NodeId: 1}, {Id: 2, NodeId: 2}}}},
	})
	for term, expected := range map[uint64]uint64{2: 0, 4: 4, 5: 4, 6: 0} {
		if number := getHistoryNumber(state, repository.Shard{IndexUUID: "scans"}, term); number != expected {
			t.Errorf("term %d has the history number %d, expected %d", term, number, expected)
		}
	}
}
