package protocol

import (
	"bytes"
	"encoding/binary"
	"time"
)

// queryTimeoutTag is that of field 601 of a plan, a varint. On the wire, that field precedes QueryPlan.Encoded, so that
// release 0.5.0 skips it as an unknown one.
var queryTimeoutTag = []byte{0xc8, 0x25}

// QueryPlan makes a ReadSearch evaluate a compiled query, which replaces the read's IDs, bounds and order. Without a
// Routing it uses secondary indexes, and the plan can list more shards.
// Only package query interprets it.
type QueryPlan struct {
	Encoded []byte
	// TimeoutMs, unless zero, is how much longer the sender of an attempt waits for its result.
	TimeoutMs uint32
}

// QueryResult answers a QueryPlan, together with the documents and the total count of its ReadResult.
type QueryResult struct {
	// Partial has the documents' sort keys and the buckets.
	Partial []byte
	// MalformedCount is the number of values that were treated as missing because of their type. It is not sent.
	MalformedCount uint64
}

// GetSize returns the encoded size in bytes. A nil plan has none.
func (p *QueryPlan) GetSize() int {
	if p == nil {
		return 0
	}
	return len(p.Encoded)
}

// GetSize returns the encoded size in bytes. A nil result has none.
func (r *QueryResult) GetSize() int {
	if r == nil {
		return 0
	}
	return len(r.Partial)
}

// ApplyQueryTimeout returns a copy of a read with a Query, whose evaluation ends after timeout. It returns any other read, or nil, as it is.
func (r *Read) ApplyQueryTimeout(timeout time.Duration) *Read {
	if r == nil || r.Query == nil {
		return r
	}
	const maxTimeout = 24 * time.Hour
	limited := *r
	limited.Query = &QueryPlan{Encoded: r.Query.Encoded, TimeoutMs: uint32(min(max(timeout, 0), maxTimeout).Milliseconds()) + 1}
	return &limited
}

func appendQueryPlan(frame []byte, plan *QueryPlan) []byte {
	var buffer [8]byte
	prefix := buffer[:0]
	if plan.TimeoutMs != 0 {
		prefix = binary.AppendUvarint(append(prefix, queryTimeoutTag...), uint64(plan.TimeoutMs))
	}
	return append(append(AppendUvarints(frame, uint64(len(prefix)+len(plan.Encoded))), prefix...), plan.Encoded...)
}

func (d *Decoder) readQueryPlan() *QueryPlan {
	encoded := d.readBytes()
	remainder, hasTimeout := bytes.CutPrefix(encoded, queryTimeoutTag)
	timeoutMs, size := binary.Uvarint(remainder)
	if !hasTimeout || size <= 0 || uint32(timeoutMs) == 0 {
		return &QueryPlan{Encoded: encoded}
	}
	return &QueryPlan{Encoded: remainder[size:], TimeoutMs: uint32(timeoutMs)}
}
