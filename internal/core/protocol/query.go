package protocol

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
