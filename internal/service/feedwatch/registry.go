// Package feedwatch remembers, for one process, which shards have not changed since their last feed read.
//
// A read registers the process with the shard's primary, which sends one notice when it next commits an entry.
// Until then no consumer needs to read that shard, so the cost of following an index grows with its writes and
// not with its shards. Nothing here affects which changes a consumer gets: a lost notice only delays them
// until the status is MaxStatusAge old.
package feedwatch

import (
	"maps"
	"slices"
	"sync"
	"time"

	"syncset/internal/channels"
	"syncset/internal/core/protocol"
)

// MaxStatusAge is how long after its ConfirmTime a Status may be used.
const MaxStatusAge = 10 * time.Second

// ProbeInterval separates the probes of a shard whose primary is listed as down.
const ProbeInterval = 2 * time.Second

// probeRetention keeps the result of a probe for a consumer whose requests are more than MaxStatusAge apart.
const probeRetention = time.Hour

// Status is the result of a shard's last read.
type Status struct {
	protocol.FeedProgress
	// Primary is the node that was read.
	Primary protocol.NodeID
	// ConfirmTime is when a read last proved that the node was the primary.
	ConfirmTime time.Time
	// IsWatched means that a notice is requested for the entry after LastSeqNo, and has not arrived.
	IsWatched bool
	// Timeout is zero unless the read timed out. The other fields are then those of an earlier read.
	Timeout ReadTimeout
	// IsServingWhileDown means that the primary answered the read or a later probe, although its node is listed as down.
	IsServingWhileDown bool
	// noticeCount is the shard's number of notices when LoadStatus returned the status.
	noticeCount uint64
}

// ReadTimeout describes a read that a shard did not answer.
type ReadTimeout struct {
	ConfigVersion uint64
	Duration      time.Duration
	EndTime       time.Time
}

type entry struct {
	status  Status
	watches []*Watch
	// probeTime is when the last probe started.
	probeTime time.Time
}

func (e *entry) markChanged() {
	e.status.IsWatched = false
	e.status.noticeCount++
	for _, watch := range e.watches {
		channels.SendSignal(watch.changed)
	}
}

// Registry holds the statuses. The zero value is ready for concurrent use.
type Registry struct {
	mutex     sync.Mutex
	entries   map[protocol.ShardID]*entry
	sweepTime time.Time
}

// ReportChange handles a primary's notice.
func (r *Registry) ReportChange(shard protocol.ShardID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if e := r.entries[shard]; e != nil {
		e.markChanged()
	}
}

// ReportPeerDown handles the end of a connection, which may have lost notices.
func (r *Registry) ReportPeerDown(node protocol.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, e := range r.entries {
		if e.status.Primary == node {
			e.markChanged()
		}
	}
}

// Watch gives one request the statuses of consecutive shards. Its methods take a shard's index among them.
type Watch struct {
	registry *Registry
	entries  []*entry
	changed  chan struct{}
}

// WatchShards implements service.Backend.
func (r *Registry) WatchShards(first protocol.ShardID, shardCount int) *Watch {
	w, now := &Watch{registry: r, entries: make([]*entry, shardCount), changed: make(chan struct{}, 1)}, time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.entries == nil {
		r.entries = map[protocol.ShardID]*entry{}
	}
	for i := range w.entries {
		shard := first + uint64(i)
		e := r.entries[shard]
		if e == nil {
			e = &entry{}
			r.entries[shard] = e
		}
		w.entries[i], e.watches = e, append(e.watches, w)
	}
	if now.Sub(r.sweepTime) > MaxStatusAge {
		r.sweepTime = now
		maps.DeleteFunc(r.entries, func(_ protocol.ShardID, e *entry) bool {
			return len(e.watches) == 0 && now.Sub(e.status.ConfirmTime) > MaxStatusAge && now.Sub(e.probeTime) > probeRetention
		})
	}
	return w
}

// GetChanged returns a channel that is ready if a shard has had a notice since LoadStatuses.
func (w *Watch) GetChanged() <-chan struct{} {
	return w.changed
}

// LoadStatuses passes each shard's status to receive, which must not call the Watch.
func (w *Watch) LoadStatuses(receive func(index int, status *Status)) {
	w.registry.mutex.Lock()
	defer w.registry.mutex.Unlock()
	select {
	case <-w.changed:
	default:
	}
	for i, e := range w.entries {
		receive(i, &e.status)
	}
}

// StoreStatus takes a status from LoadStatuses that a later read has updated. A notice that arrived in between
// may be the one that this read requested, so the shard then counts as changed.
func (w *Watch) StoreStatus(index int, status Status) {
	w.registry.mutex.Lock()
	defer w.registry.mutex.Unlock()
	stored := &w.entries[index].status
	status.IsWatched, status.noticeCount = status.IsWatched && status.noticeCount == stored.noticeCount, stored.noticeCount
	*stored = status
}

// ReserveProbe reports whether the caller is to probe the shard. It does so once per ProbeInterval for all watches.
func (w *Watch) ReserveProbe(index int, now time.Time) bool {
	w.registry.mutex.Lock()
	defer w.registry.mutex.Unlock()
	e := w.entries[index]
	isDue := now.Sub(e.probeTime) >= ProbeInterval
	if isDue {
		e.probeTime = now
	}
	return isDue
}

// ReportProbeAnswer sets the shard's IsServingWhileDown. It may follow Close.
func (w *Watch) ReportProbeAnswer(index int) {
	w.registry.mutex.Lock()
	defer w.registry.mutex.Unlock()
	w.entries[index].status.IsServingWhileDown = true
	w.entries[index].markChanged()
}

// Close ends the watch. The statuses remain for later requests.
func (w *Watch) Close() {
	w.registry.mutex.Lock()
	defer w.registry.mutex.Unlock()
	for _, e := range w.entries {
		e.watches = slices.DeleteFunc(e.watches, func(other *Watch) bool { return other == w })
	}
}
