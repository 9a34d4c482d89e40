package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
)

func TestWorkersStopReadingWhileTheirResultsFillTheInbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount, sourceSize = 100, 400 << 10
		env := newEnvironment(t.Context(), &Options{MemoryBudget: 256 << 20})
		defer env.tasks.cancel() // It must end a worker that waits for the inbox.
		var executedCount atomic.Int32
		queue := newWorkQueue(env, 1, func(job replication.Job) bool {
			job.(*replication.ReadJob).Result.Documents = []protocol.Document{{Source: make([]byte, sourceSize)}}
			executedCount.Add(1)
			return true
		})
		var task []replication.Job
		for id := range uint64(jobCount) {
			task = append(task, &replication.ReadJob{Copy: id})
		}
		queue.submit(task...)
		for takenCount := 0; takenCount < jobCount/2; {
			synctest.Wait()
			if heldSize, maxSize := (int(executedCount.Load())-takenCount)*sourceSize, env.inbox.maxSize+2*sourceSize; heldSize == 0 || heldSize > maxSize {
				t.Fatalf("heldSize=%d, expected 1 to %d", heldSize, maxSize)
			}
			var taken inputs
			env.inbox.swapInputs(&taken)
			for _, job := range taken.Jobs {
				if id := job.(*replication.ReadJob).Copy; id != uint64(takenCount) {
					t.Fatalf("got job %d, expected %d", id, takenCount)
				}
				takenCount++
			}
		}
	})
}
