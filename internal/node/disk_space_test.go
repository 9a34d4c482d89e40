package node

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/diskspace"
	"syncset/internal/engine"
	enginestorage "syncset/internal/engine/storage"
)

func TestStagedTablesSurviveAnOldStateButNotAFullDisk(t *testing.T) {
	const shardID, copyID = 1, 2
	opened, _, err := engine.Open(engine.Options{Directory: "engine", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	opened.CreateCopy(shardID, copyID)
	tables := []engine.TableInfo{{Hash: strings.Repeat("ab", 16), Size: 2 << 20}}
	if _, err := opened.ListUnstagedTables(copyID, &engine.Manifest{Runs: []enginestorage.Run{{Tables: tables}}}); err != nil {
		t.Fatal(err)
	}
	errInterrupted := errors.New("the transfer is interrupted")
	input := io.MultiReader(strings.NewReader(strings.Repeat("x", 1<<20)), iotest.ErrReader(errInterrupted))
	if err := opened.StageTable(copyID, tables[0], input); !errors.Is(err, errInterrupted) {
		t.Fatalf("err=%v, expected %v", err, errInterrupted)
	}
	s := &storage{environment: newTestEnvironment(t), engine: opened}
	for _, isDiskFull := range []bool{false, true} {
		s.health.isDiskFull.Store(isDiskFull)
		s.discardUnneededTables(&cluster.State{}, copyID)
		if stagedSize := opened.GetStagedSizes(copyID).GetTotal(); (stagedSize == 0) != isDiskFull {
			t.Errorf("isDiskFull=%t: stagedSize=%d, expected zero only on a full disk", isDiskFull, stagedSize)
		}
	}
}

func TestDiskReportHasTheDeletionDelay(t *testing.T) {
	opened, _, err := engine.Open(engine.Options{Directory: "engine", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s := &storage{environment: newEnvironment(ctx, &Options{FailureTimeout: 2100 * time.Millisecond}), engine: opened, directory: &dataDirectory{}}
	s.space.MeasureUsage = func() diskspace.Usage { return diskspace.Usage{} }
	var delaySeconds uint32
	s.sendDiskReports(func(message *protocol.NodeMessage) {
		delaySeconds = message.DiskReport.DeletionDelaySeconds
		cancel()
	})
	if delaySeconds != 17 {
		t.Errorf("DeletionDelaySeconds=%d, expected 17 for eight failure timeouts of 2.1 s", delaySeconds)
	}
}

func TestWritesAreRefusedBeforeTheBuffersOutgrowTheMeasuredSpace(t *testing.T) {
	opened, _, err := engine.Open(engine.Options{FS: vfs.NewMem(), Directory: "/engine"})
	requireNoError(t, err)
	defer opened.Close()
	opened.CreateCopy(1, 1)
	opened.Apply(1, []protocol.Entry{{Position: protocol.Position{Term: 1, SeqNo: 1}, Operation: protocol.OperationCreate, Key: protocol.NewKey("", "1"), Source: make([]byte, 1<<20)}})
	s := &storage{engine: opened}
	for freeSize, isExpected := range map[uint64]bool{3 << 19: true, 8 << 20: false} {
		if s.health.diskFreeBytes.Store(freeSize); s.lacksFlushSpace() != isExpected {
			t.Errorf("freeSize=%d: lacksFlushSpace=%t with 1 MiB buffered, expected %t", freeSize, !isExpected, isExpected)
		}
	}
}
