package protocol

// Append carries log entries, the global checkpoint and a read confirmation from a primary to
// one other copy.
type Append struct {
	Shard ShardID
	// Copy is the receiving copy.
	Copy          CopyID
	Term          uint64
	ConfigVersion uint64
	// Round increases with the primary's messages. Replies echo it.
	Round uint64
	// Previous is the position that precedes Entries.
	Previous Position
	// PreviousTerm is the term of Previous in the primary's lineage. It is zero once the copy has the no-op of Term.
	PreviousTerm     LineageElement
	GlobalCheckpoint uint64
	// NeedsReply requests a reply that does not wait for an fsync.
	NeedsReply bool
	Entries    []Entry
	// History answers AppendReply.MissingHistorySeqNo. It is nil in most messages.
	History *RequestHistory
}

// AppendStatus is a copy's verdict on an Append.
type AppendStatus uint8

// The values are sent on the wire.
const (
	// AppendAccepted confirms AppendReply.Round and reports the local checkpoint.
	AppendAccepted AppendStatus = iota
	// AppendMismatch means that the copy lacks Append.Previous.
	AppendMismatch
	// AppendSealed means that the copy is sealed at Append.ConfigVersion or above.
	AppendSealed
	// AppendStaleTerm means that the copy knows a higher term.
	AppendStaleTerm
	// AppendNotReady means that the node does not know the copy yet, or is installing its snapshot.
	AppendNotReady
	// AppendDamaged means that the copy must be rebuilt.
	AppendDamaged
	// AppendDiverged means that the Append conflicts with an entry that the copy knows to be committed.
	AppendDiverged
	appendStatusCount
)

// AppendReply answers one or more Append messages.
type AppendReply struct {
	Shard ShardID
	// Copy is the replying copy.
	Copy CopyID
	// Term and Round echo the latest Append that this reply answers.
	Term  uint64
	Round uint64
	// Incarnation is that of the replying node.
	Incarnation     uint64
	Status          AppendStatus
	LocalCheckpoint uint64
	// Applied is the copy's last committed position. After a mismatch the primary resumes there.
	Applied Position
	// IsBusy asks the primary to refuse new writes until a reply without it arrives.
	IsBusy bool
	// IsEmpty means that the copy has no entry at all, so it can install a snapshot.
	IsEmpty bool
	// MissingHistorySeqNo, unless zero, asks for the request history through that entry.
	MissingHistorySeqNo uint64
}

// Attempt is one transmission of a forwarded request to a primary.
type Attempt struct {
	// Request.Origin is the sender's incarnation. Request.Number may be zero for a read.
	Request RequestID
	// Number increases with every attempt of the sender's incarnation. A node ignores a write
	// attempt whose number is not above all that it has seen, so each attempt fences all earlier ones.
	Number uint64
	Shard  ShardID
	Term   uint64
	// PrimaryIncarnation is the incarnation that owns Term.
	PrimaryIncarnation uint64
	// InDoubtSince is the shard's config_version when the first unanswered attempt of this request
	// was sent, or zero if there is none.
	InDoubtSince uint64
	Writes       []Write
	Read         *Read
}

// AttemptStatus is a primary's verdict on an Attempt.
type AttemptStatus uint8

// The values are sent on the wire.
const (
	// AttemptCompleted carries the results.
	AttemptCompleted AttemptStatus = iota
	// AttemptUnavailable means that this attempt was not executed: wrong primary or term, a seal,
	// or too few copies.
	AttemptUnavailable
	// AttemptOverloaded means that this attempt was not executed because of backpressure.
	AttemptOverloaded
	// AttemptInDoubt means that the primary lost its role after logging the attempt's writes, or that
	// an earlier process of the node may have logged them.
	AttemptInDoubt
	attemptStatusCount
)

// AttemptReply answers an Attempt.
type AttemptReply struct {
	// Origin and Number echo Attempt.Request.Origin and Attempt.Number.
	Origin uint64
	Number uint64
	Status AttemptStatus
	// IsFenced accompanies a refusal. It means that no earlier attempt was or can be applied.
	IsFenced     bool
	WriteResults []WriteResult
	ReadResult   ReadResult
}
