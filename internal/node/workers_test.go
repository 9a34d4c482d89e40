package node

import (
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/engine"
	"syncset/internal/testutil"
)

func TestColdReadsDelayNeitherLookupsNorCachedReads(t *testing.T) {
	const hungCopy, otherCopy, readCount = 1, 2, 1000
	var isHung atomic.Bool
	opened, _, err := engine.Open(engine.Options{Directory: "engine", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "copy1-") && isHung.Load() {
			time.Sleep(time.Millisecond)
		}
		return nil
	}))})
	testutil.RequireNoError(t, err)
	defer opened.Close()
	createDocument := func(copyID protocol.CopyID, seqNo uint64) protocol.Key {
		key := protocol.NewKey("", strconv.FormatUint(seqNo, 10))
		opened.Apply(copyID, []protocol.Entry{{Position: protocol.Position{Term: 1, SeqNo: seqNo}, Operation: protocol.OperationCreate, Version: 1, Key: key, Source: []byte("{}")}})
		return key
	}
	opened.CreateCopy(1, hungCopy)
	opened.CreateCopy(2, otherCopy)
	storedKey := createDocument(hungCopy, 1)
	createDocument(otherCopy, 1)
	opened.RequestFlush()
	testutil.WaitUntil(t, "both copies have a table", func() bool { return opened.GetBufferedSize() == 0 && opened.GetTableStats().TableCount == 2 })
	bufferedKey := createDocument(hungCopy, 2)

	isHung.Store(true)
	defer isHung.Store(false)
	pool := newWorkerPool(newTestEnvironment(t), opened, nil)
	for range readCount {
		job := &replication.ReadJob{Copy: hungCopy, Read: &protocol.Read{Keys: []protocol.Key{storedKey}}}
		if pool.runCachedJob(job, 1) {
			t.Fatal("runCachedJob completed a read of the disk")
		}
		pool.queuePointJob(job, 1)
	}
	lookup := &replication.LookupJob{Copy: otherCopy, Writes: []protocol.Write{{Action: protocol.ActionCreate, Key: storedKey}}}
	cachedRead := &replication.ReadJob{Copy: hungCopy, Read: &protocol.Read{Keys: slices.Repeat([]protocol.Key{bufferedKey}, maxTaskKeyCount)}}
	pool.queuePointJob(lookup, 1)
	pool.queuePointJob(cachedRead, maxTaskKeyCount)
	waitForJobs := func(jobCount int) {
		testutil.WaitUntil(t, "the jobs are done", func() bool {
			pool.inbox.mutex.Lock()
			defer pool.inbox.mutex.Unlock()
			return len(pool.inbox.pending.Jobs) == jobCount
		})
	}
	if waitForJobs(2); lookup.HasFailed || !lookup.Documents[0].IsLive || cachedRead.HasFailed || !cachedRead.Result.Documents[0].IsLive {
		t.Errorf("lookup=%+v and cachedRead=%+v, expected live documents", lookup, cachedRead)
	}
	isHung.Store(false)
	waitForJobs(2 + readCount)
}
