package audit

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// RecordFault adds a fault to the record. The optional call of markComplete records when its injection had ended.
func (r *Recorder) RecordFault(name, detail string) (markComplete func()) {
	now := r.GetTime()
	fault := &operation{Kind: kindFault, documentKey: documentKey{ID: name}, Call: now, Return: now, Detail: detail}
	r.addOperations(fault)
	return func() { fault.Return = r.GetTime() }
}

// RecordInterval records the next duration as an interval of kind. Requests to faultyNodes need no answer in it.
func (r *Recorder) RecordInterval(kind string, duration time.Duration, faultyNodes []int) {
	interval := &operation{Kind: kind, Call: r.GetTime(), FaultyNodes: faultyNodes}
	time.Sleep(duration)
	interval.Return = r.GetTime()
	r.addOperations(interval)
}

// RecordErasure records that a deleted document was in originalFileCount files, and is in remainingPaths after a _forcemerge.
func (r *Recorder) RecordErasure(originalFileCount int, remainingPaths []string) {
	r.addOperations(&operation{Kind: kindErasure, Call: r.GetTime(), Return: r.GetTime(),
		CopyCount: originalFileCount, Total: len(remainingPaths), Detail: strings.Join(remainingPaths, " ")})
}

// HasFault reports whether the record has a fault with that name.
func (r *Recorder) HasFault(name string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.operations, func(o *operation) bool { return o.Kind == kindFault && o.ID == name })
}

// HasAcknowledgedWrite ignores the writes before a deletion of index. One sequential client uses each deleted index.
func (r *Recorder) HasAcknowledgedWrite(index string) (hasWrite bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, o := range r.operations {
		if o.Index == index && (o.isAcknowledged() || o.Kind == kindDeleteIndex && !o.isRefused()) {
			hasWrite = o.isAcknowledged()
		}
	}
	return hasWrite
}

// SuspendIndexCreation waits for the writes that can create an index, and holds back further ones until resume is called.
func (r *Recorder) SuspendIndexCreation() (resume func()) {
	r.creationMutex.Lock()
	return r.creationMutex.Unlock
}

// GetTemporaryIndex returns a name for which IsTemporaryIndex is true. A write creates that index with one shard.
func (r *Recorder) GetTemporaryIndex(suffix string) string {
	return fmt.Sprint(r.prefix, lifecycleIndexPart, suffix)
}

// IsTemporaryIndex reports whether the load can delete the index at any time.
func IsTemporaryIndex(name string) bool { return strings.Contains(name, lifecycleIndexPart) }
