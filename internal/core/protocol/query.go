package protocol

import (
	"bytes"
	"encoding/binary"
)

// queryTimeoutTag is that of field 601 of a plan, a varint with Read.TimeoutMs. On the wire, that field precedes QueryPlan.Encoded, so that
// release 0.5.0 skips it as an unknown one.
var queryTimeoutTag = []byte{0xc8, 0x25}

// QueryPlan makes a ReadSearch evaluate a compiled query, which replaces the read's IDs, bounds and order. Without a
// Routing it uses secondary indexes, and the plan can list more shards.
// Only package query interprets it.
type QueryPlan struct {
	Encoded []byte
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

func appendQueryPlan(frame []byte, plan *QueryPlan, timeoutMs uint32) []byte {
	var buffer [8]byte
	prefix := buffer[:0]
	if timeoutMs != 0 {
		prefix = binary.AppendUvarint(append(prefix, queryTimeoutTag...), uint64(timeoutMs))
	}
	return append(append(AppendUvarints(frame, uint64(len(prefix)+len(plan.Encoded))), prefix...), plan.Encoded...)
}

func (d *Decoder) readQueryPlan() (_ *QueryPlan, timeoutMs uint32) {
	encoded := d.readBytes()
	remainder, hasTimeout := bytes.CutPrefix(encoded, queryTimeoutTag)
	value, size := binary.Uvarint(remainder)
	if !hasTimeout || size <= 0 || uint32(value) == 0 {
		return &QueryPlan{Encoded: encoded}, 0
	}
	return &QueryPlan{Encoded: remainder[size:]}, uint32(value)
}
