package node

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/engine"
	"syncset/internal/recovery"
	"syncset/internal/testutil"
	"syncset/internal/transport"
	"syncset/internal/wal"
)

// busyStorage has one copy, whose tables cannot be read while isHung is set.
type busyStorage struct {
	*storage
	t        *testing.T
	isHung   atomic.Bool
	seqNo    uint64
	liveKeys map[protocol.Key]bool
}

const busyCopyID = 1

func newBusyStorage(t *testing.T) *busyStorage {
	s := &busyStorage{t: t, liveKeys: map[protocol.Key]bool{}}
	opened, _, err := engine.Open(engine.Options{Directory: "engine", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "copy1-") && s.isHung.Load() {
			time.Sleep(time.Millisecond)
		}
		return nil
	}))})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() {
		s.isHung.Store(false)
		testutil.RequireNoError(t, opened.Close())
	})
	opened.CreateCopy(1, busyCopyID)
	env := newTestEnvironment(t)
	env.options.FailureTimeout = time.Millisecond
	s.storage = &storage{
		environment: env, engine: opened, workers: newWorkerPool(env, opened, nil), loopLoad: newLoopLoad(),
		log: &wal.Log{}, recovery: &recovery.Service{}, savedStates: &stateStore{}, endpoint: &transport.Endpoint{},
	}
	s.loopLoad.observeIteration(0, utilizationWindow)
	return s
}

func (s *busyStorage) writeDocument(key protocol.Key, source string) {
	operation := protocol.OperationCreate
	if s.liveKeys[key] {
		operation = protocol.OperationReplace
	}
	s.seqNo, s.liveKeys[key] = s.seqNo+1, true
	s.engine.Apply(busyCopyID, []protocol.Entry{{
		Position: protocol.Position{Term: 1, SeqNo: s.seqNo}, Operation: operation, Version: s.seqNo, Key: key, Source: []byte(source),
	}})
}

// executeRead does what an iteration does with one confirmed read, which is too small to fill a task.
func (s *busyStorage) executeRead(key protocol.Key) (job *replication.ReadJob, isDone bool) {
	job = &replication.ReadJob{Copy: busyCopyID, Read: &protocol.Read{Keys: []protocol.Key{key}}}
	if isDone = s.RunCachedJob(job); !isDone {
		s.StartRead(job)
	}
	s.iterationTime = time.Now()
	load := s.loopLoad
	s.endIteration()
	s.loopLoad = load // The test's own duration must not change the utilization.
	return job, isDone
}

func (s *busyStorage) waitForJobs(jobCount int) {
	testutil.WaitUntil(s.t, "the jobs are done", func() bool {
		s.inbox.mutex.Lock()
		defer s.inbox.mutex.Unlock()
		return len(s.inbox.pending.Jobs) == jobCount
	})
}

func (s *busyStorage) requireSource(job *replication.ReadJob, expected string) {
	s.t.Helper()
	if documents := job.Result.Documents; job.HasFailed || len(documents) != 1 || string(documents[0].Source) != expected {
		s.t.Fatalf("job=%+v, expected one document with source=%s", job, expected)
	}
}

func TestOnlyABusyLoopPassesCachedReadsToWorkers(t *testing.T) {
	s, key := newBusyStorage(t), protocol.NewKey("", "id")
	var jobs []*replication.ReadJob
	sources := []string{`{"n":1}`, `{"n":2}`}
	for _, source := range sources {
		s.writeDocument(key, source)
		job, isDone := s.executeRead(key)
		if isDone {
			t.Fatal("a busy loop executed a read itself")
		}
		jobs = append(jobs, job)
		s.waitForJobs(len(jobs))
	}
	for i, job := range jobs {
		s.requireSource(job, sources[i]) // A later write must not change a result that has not been sent.
	}

	lookup := &replication.LookupJob{Copy: busyCopyID, Writes: []protocol.Write{{Action: protocol.ActionCreate, Key: key}}}
	if !s.RunCachedJob(lookup) || lookup.Documents[0].SeqNo != s.seqNo {
		t.Errorf("lookup=%+v, expected a busy loop to find seqNo=%d itself", lookup, s.seqNo)
	}

	s.loopLoad.observeIteration(time.Second, time.Second)
	job, isDone := s.executeRead(key)
	if !isDone {
		t.Fatal("an idle loop passed a cached read to a worker")
	}
	s.requireSource(job, sources[1])
}

func TestHungReadsOfABusyLoopAreNoticedAndDelayNoCachedRead(t *testing.T) {
	const hungReadCount = 2 * (maxPointWorkers + maxColdWorkers)
	s, storedKey, bufferedKey := newBusyStorage(t), protocol.NewKey("", "stored"), protocol.NewKey("", "buffered")
	s.writeDocument(storedKey, `{"n":1}`)
	s.engine.RequestFlush()
	testutil.WaitUntil(t, "the copy has a table", func() bool { return s.engine.GetBufferedSize() == 0 && s.engine.GetTableStats().TableCount == 1 })
	s.writeDocument(bufferedKey, `{"n":2}`)

	s.isHung.Store(true)
	hungJobs := make([]*replication.ReadJob, hungReadCount)
	for i := range hungJobs {
		hungJobs[i], _ = s.executeRead(storedKey)
	}
	cachedJob, _ := s.executeRead(bufferedKey)
	s.waitForJobs(1)
	s.requireSource(cachedJob, `{"n":2}`)
	testutil.WaitUntil(t, "the disk counts as stalled", func() bool { return s.getHealth(false).IsDiskStalled })

	s.isHung.Store(false)
	s.waitForJobs(1 + hungReadCount)
	for _, job := range hungJobs {
		s.requireSource(job, `{"n":1}`)
	}
}
