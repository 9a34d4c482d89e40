package replication

import (
	"time"

	"syncset/internal/core/document"
	"syncset/internal/core/lineage"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/core/timeline"
)

// NodeEffects performs a CopyManager's own I/O, while no stripe is being flushed.
type NodeEffects interface {
	Effects
	// SendToController takes ownership of message.
	SendToController(message *protocol.NodeMessage)
}

// Effects performs a stripe's I/O. No method may block or call back into the CopyManager. Messages and
// entry slices are valid only during the call; the keys, sources and results in them stay valid.
type Effects interface {
	Storage
	SendAppend(to protocol.NodeID, message *protocol.Append)
	SendAppendReply(to protocol.NodeID, message *protocol.AppendReply)
	SendAttemptReply(to protocol.NodeID, message *protocol.AttemptReply)
	SendChangeNotice(to protocol.NodeID, shard protocol.ShardID)
	SendLineageCheck(to protocol.NodeID, message *protocol.LineageCheck)
	SendLogFetch(to protocol.NodeID, message *protocol.LogFetch)
	// ObserveLatency reports how long a follower on node took to acknowledge entries or, for the CopyManager's own node,
	// how long a log sync took.
	ObserveLatency(node protocol.NodeID, latency time.Duration)
}

// Storage is the part of Effects that only a CopyManager with copies calls.
type Storage interface {
	// AppendLog replaces the copy's log from entries[0].SeqNo on. All entries up to committed are final.
	AppendLog(shard protocol.ShardID, copyID protocol.CopyID, entries []protocol.Entry, committed uint64)
	// SyncLog makes all earlier appends durable, then leads to HandleLogSynced.
	SyncLog(batch uint64)

	CreateCopy(shard protocol.ShardID, copyID protocol.CopyID)
	// CreateLogCopy creates a copy without an engine, whose log begins after start.Last and is never trimmed.
	CreateLogCopy(shard protocol.ShardID, copyID protocol.CopyID, start lineage.Lineage)
	DropCopy(copyID protocol.CopyID)
	// MarkCommitted records in the log soon, and without a SyncLog, that the copy's durable entries through seqNo are final.
	MarkCommitted(copyID protocol.CopyID, seqNo uint64)
	// Apply makes committed entries visible to all later lookups and reads. It includes MarkCommitted.
	Apply(copyID protocol.CopyID, entries []protocol.Entry)
	// GetSummary describes the copy after all applied entries. The caller may modify the result.
	GetSummary(copyID protocol.CopyID) partition.Summary
	// GetTimeline returns the Timeline of that summary, which GetSummary may omit.
	GetTimeline(copyID protocol.CopyID) timeline.Timeline

	// Each of these fills in the job's results, then leads to HandleJobDone.
	StartLookup(job *LookupJob)
	StartRead(job *ReadJob)
	StartLogRead(job *LogReadJob)
	StartSnapshot(job *SnapshotJob)
	StartQuarantine(job *QuarantineJob)

	// GenerateTermID returns random bytes.
	GenerateTermID() protocol.TermID
	// RaiseAlarm reports a condition outside the fault model.
	RaiseAlarm(description string)
}

// Job is asynchronous work that a CopyManager has started.
type Job interface {
	finishJob()
}

// LookupJob reads the stored state of each write's key from the engine.
type LookupJob struct {
	Copy   protocol.CopyID
	Writes []protocol.Write

	// Documents covers a non-empty prefix of Writes. A later job repeats the rest.
	Documents []protocol.Document
	HasFailed bool

	// NeedsMerge marks a job that is started a second time, because its updates are too large for the
	// caller's goroutine. The driver calls PrepareMerges instead of reading the engine.
	NeedsMerge bool
	// MergeSize bounds the bytes that PrepareMerges produces.
	MergeSize int

	// groupPrefix holds the documents of the writes that precede Writes in their atomic group.
	groupPrefix []protocol.Document
	merges      document.MergeCache
	primary     *primary
}

// PrepareMerges may run on any goroutine.
func (job *LookupJob) PrepareMerges() {
	job.merges = document.NewMergeCache(job.Writes, job.Documents)
}

// ReadJob executes a confirmed read on the engine.
type ReadJob struct {
	// Scope and QueryDeadline are for the driver's use.
	Scope         *ReadScope
	QueryDeadline time.Duration
	Copy          protocol.CopyID
	Read          *protocol.Read
	// IsScan marks a job that may visit any number of documents.
	IsScan bool
	// LastLogSeqNo, unless zero, makes the driver try feed.ReadLog, through that entry, before the engine.
	LastLogSeqNo uint64

	Result    protocol.ReadResult
	HasFailed bool
	// NeedsScan means that the driver gave up on a job without IsScan, which is then started again with it.
	NeedsScan bool

	manager   *StripeManager
	caller    caller
	request   protocol.RequestID
	queueTime time.Duration
	progress  *protocol.FeedProgress
	// lineage becomes Result.Lineage.
	lineage []byte
}

// LogReadJob reads about MaxSize bytes of a copy's log, starting at FromSeqNo, for the follower Target.
// The entries must not end inside an atomic group.
type LogReadJob struct {
	Copy, Target protocol.CopyID
	FromSeqNo    uint64
	MaxSize      int
	// GainedCount is the number of entries by which the follower's lag has fallen below its previous
	// minimum, and GainedSize estimates their bytes. The driver may delay the job in proportion and lower
	// MaxSize: the follower still outruns any write rate. Both are zero if writes wait for the follower.
	GainedCount, GainedSize int

	// Entries is empty if the log no longer has FromSeqNo.
	Entries []protocol.Entry

	// Either follower or fetchRead is set.
	follower  *follower
	fetchRead *fetchRead
	// committed bounds the entries that were final when the job started.
	committed uint64
}

// SnapshotJob sends the engine's contents of Source to the empty copy Target.
type SnapshotJob struct {
	Shard          protocol.ShardID
	Source, Target protocol.CopyID
	TargetNode     protocol.NodeID
	Term           uint64

	// Error is empty if the target has confirmed the installation.
	Error string

	follower *follower
}

// Options holds a CopyManager's timeouts and limits. None of them affects safety.
type Options struct {
	// FailureTimeout is how long a member may make no progress before its removal is requested.
	FailureTimeout time.Duration
	// RetryInterval separates repetitions of an unanswered message.
	RetryInterval time.Duration
	// CheckpointDelay is how long a new global checkpoint waits for an Append to carry it.
	CheckpointDelay time.Duration
	// BarrierDelay is how long a read waits for the members before the control plane is asked too.
	BarrierDelay time.Duration
	// SealTimeout is how long a primary first waits at a seal before it asks to void the seal.
	SealTimeout time.Duration
	// TombstoneRetention is the minimum age of a purged tombstone.
	TombstoneRetention time.Duration
	// MinPartitionSize is the uncompressed size from which a partition may be closed because of its size. Zero prevents that.
	MinPartitionSize uint64

	// MaxPendingSize and MaxShardPendingSize bound the bytes of admitted, unanswered writes.
	MaxPendingSize      int
	MaxShardPendingSize int
	// MaxAppendSize bounds one Append, and WindowSize the unacknowledged bytes of one follower.
	MaxAppendSize int
	WindowSize    int
	// MaxInlineMergeSize bounds the bytes of JSON that one LookupJob merges on the CopyManager's goroutine.
	MaxInlineMergeSize int
	// A primary waits for its log to commit whenever its updates have produced MaxMergeSize bytes. The
	// pending sizes count only the partial documents.
	MaxMergeSize int
	// MaxLargeReadCount bounds the reads with NeedsScan that the driver holds.
	MaxLargeReadCount int
	// A copy remembers the requests of at least its last HistoryLength entries and its last HistoryAge.
	HistoryLength int
	HistoryAge    time.Duration
}

// NewDefaultOptions returns the production options.
func NewDefaultOptions() Options {
	return Options{
		FailureTimeout:      600 * time.Millisecond,
		RetryInterval:       100 * time.Millisecond,
		CheckpointDelay:     50 * time.Millisecond,
		BarrierDelay:        40 * time.Millisecond,
		SealTimeout:         time.Second,
		TombstoneRetention:  24 * time.Hour,
		MinPartitionSize:    1 << 30,
		MaxPendingSize:      64 << 20,
		MaxShardPendingSize: 16 << 20,
		MaxAppendSize:       1 << 20,
		WindowSize:          4 << 20,
		MaxInlineMergeSize:  128 << 10,
		MaxMergeSize:        4 << 20,
		MaxLargeReadCount:   4,
		HistoryLength:       1024,
		HistoryAge:          2 * time.Second,
	}
}
