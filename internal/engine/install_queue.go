package engine

import (
	"sync"

	"syncset/internal/engine/storage"
)

// installQueue commits the installations that arrive during one commit together in the next. A commit needs four
// fsyncs in sequence besides those of each copy, which would bound a restore of thousands of small copies.
type installQueue struct {
	// commitMutex is held during a commit.
	commitMutex sync.Mutex
	// mutex guards openBatch and its updates.
	mutex     sync.Mutex
	openBatch *installBatch
}

type installBatch struct {
	updates []storage.Update
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// commitUpdate returns the result of the call of commit that includes update.
func (q *installQueue) commitUpdate(update storage.Update, commit func([]storage.Update) error) error {
	q.mutex.Lock()
	if q.openBatch == nil {
		q.openBatch = &installBatch{done: make(chan struct{})}
	}
	batch := q.openBatch
	batch.updates = append(batch.updates, update)
	isFirst := len(batch.updates) == 1
	q.mutex.Unlock()
	if isFirst {
		q.commitMutex.Lock()
		q.mutex.Lock()
		q.openBatch = nil
		q.mutex.Unlock()
		batch.err = commit(batch.updates)
		q.commitMutex.Unlock()
		close(batch.done)
	}
	<-batch.done
	return batch.err
}
