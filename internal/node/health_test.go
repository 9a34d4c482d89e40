package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/engine"
	"syncset/internal/testutil"
)

func TestHungFlushIsOverdueUntilItEnds(t *testing.T) {
	var isHung atomic.Bool
	opened, _, err := engine.Open(engine.Options{Directory: "engine", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for operation.Kind == errorfs.OpFileSync && isHung.Load() {
			time.Sleep(time.Millisecond)
		}
		return nil
	}))})
	testutil.RequireNoError(t, err)
	defer opened.Close()
	s := &storage{environment: environment{options: &Options{FailureTimeout: time.Millisecond}}, engine: opened}
	isHung.Store(true)
	defer isHung.Store(false)
	opened.CreateCopy(1, 1)
	opened.Apply(1, []protocol.Entry{{Position: protocol.Position{Term: 1, SeqNo: 1}}})
	opened.RequestFlush()
	testutil.WaitUntil(t, "the flush is overdue", s.isFlushOverdue)
	isHung.Store(false)
	testutil.WaitUntil(t, "no flush is running", func() bool { return opened.GetFlushStallDuration() == 0 && !s.isFlushOverdue() })
}
