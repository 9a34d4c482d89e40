// Package protocol defines the identifiers, log entries and messages that all other packages
// share. Data-plane messages use the hand-written codec in this package; control-plane messages
// and the cluster state are protobuf.
//
// Byte slices and keys in entries and messages are immutable once created, so they are shared
// without copying.
package protocol

//go:generate protoc --go_out=. --go_opt=paths=source_relative state.proto session.proto admin.proto recovery.proto command.proto

import (
	"cmp"
	"fmt"
)

// Identifiers are aliases, so that they are assignable to protobuf fields. Zero is never a valid
// identifier.
type (
	// NodeID is chosen at random when a node's data directory is created.
	NodeID = uint64
	// CopyID identifies one copy of one shard. It is never reused.
	CopyID = uint64
	// ShardID identifies a shard within the cluster. It is never reused.
	ShardID = uint64
)

// FirstWriteSeqNo is the lowest seq_no of a client write: seq_no 1 is always a term's no-op.
// The HTTP API subtracts it, so that clients see _seq_no start at 0.
const FirstWriteSeqNo = 2

// Position identifies a log entry. The zero value precedes every entry.
type Position struct {
	Term  uint64
	SeqNo uint64
}

// Compare orders positions by term, then by seq_no.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.SeqNo, other.SeqNo))
}

// String formats the position as term:seq_no.
func (p Position) String() string {
	return fmt.Sprintf("%d:%d", p.Term, p.SeqNo)
}

// RequestID identifies one forwarded batch of writes across all of its attempts.
type RequestID struct {
	// Origin is the incarnation of the forwarding node. Incarnations are unique across all nodes.
	Origin uint64
	// Number increases with each batch of that incarnation.
	Number uint64
}
