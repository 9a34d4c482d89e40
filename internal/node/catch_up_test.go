package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/wal"
)

// A throttled follower can need much longer than catchUpPinDuration for the log after its snapshot.
func TestLogStaysPinnedWhileFollowerReadsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount, entrySize = 48, 4 << 10
		log, _, err := wal.Open(wal.Options{
			FS: vfs.NewMem(), Directory: "log", SegmentSize: 16 << 10, RetentionSize: entryCount * entrySize / 2,
			OnSynced: func(uint64) {}, OnFailure: func(err error) { t.Error(err) }, RequestFlush: func() {},
		}, nil)
		requireNoError(t, err)
		defer log.Close()
		loop := newTestLoop(t, 1)
		loop.node.log.Store(log)
		log.Pin(2, 1, 1, catchUpPinDuration) // As after a snapshot.
		for seqNo := uint64(1); seqNo <= entryCount; seqNo++ {
			log.Append(1, 1, []protocol.Entry{{Position: protocol.Position{Term: 1, SeqNo: seqNo}, Source: make([]byte, entrySize)}}, 0)
		}
		log.Sync(1)
		log.MarkFlushed(map[protocol.CopyID]uint64{1: entryCount})
		for seqNo := uint64(1); seqNo <= 10; seqNo++ {
			time.Sleep(catchUpPinDuration / 2)
			job := &replication.LogReadJob{Copy: 1, Target: 2, FromSeqNo: seqNo}
			loop.StartLogRead(job)
			if synctest.Wait(); len(job.Entries) == 0 {
				t.Fatalf("seq_no=%d was trimmed before the follower read it", seqNo)
			}
		}
		time.Sleep(2 * catchUpPinDuration)
		if _, err := log.Read(1, 10, 1); !errors.Is(err, wal.ErrTrimmed) {
			t.Fatalf("err=%v after the follower stopped reading, expected %v", err, wal.ErrTrimmed)
		}
	})
}
