package protocol

import "cmp"

// GetSize returns the read's approximate encoded size in bytes. A nil read has none.
func (r *Read) GetSize() (size int) {
	if r == nil {
		return 0
	}
	for _, key := range r.Keys {
		size += len(key) + 2
	}
	for _, id := range r.IDs {
		size += len(id) + 2
	}
	return size + len(r.Routing) + len(r.After) + r.Query.GetSize()
}

// IsAfterCursor reports whether key is within the bound that After or Keys sets for a ReadSearch.
func (r *Read) IsAfterCursor(key Key) bool {
	if len(r.Keys) == 0 {
		return r.After == "" || key.GetID() != r.After && key.GetID() < r.After == r.IsDescending
	}
	order := cmp.Or(cmp.Compare(key.GetID(), r.Keys[0].GetID()), cmp.Compare(key.GetRouting(), r.Keys[0].GetRouting()))
	return order == 0 || order < 0 == r.IsDescending
}

// ResultBudget is the memory budget of the client request that a Request belongs to. Result sizes are
// unknown in advance, so without it any number of requests could each hold MaxReadResultSize per shard.
type ResultBudget interface {
	// ReserveResult reports whether size more bytes may be retained. It does not block.
	ReserveResult(size int) bool
	// IsDisconnected reports whether the client has closed its connection. It does not block.
	IsDisconnected() bool
}

// DocumentOverheadSize approximates the size in bytes of a Document without its key and source.
const DocumentOverheadSize = 64

// GetResultSize returns what the document counts toward a ResultBudget.
func (d *Document) GetResultSize() int {
	return DocumentOverheadSize + len(d.Key) + len(d.Source)
}

// SetReadResult stores result, or OutcomeOverloaded and its Cursor if the ResultBudget refuses it.
func (r *Request) SetReadResult(result ReadResult) {
	size := result.Query.GetSize()
	for i := range result.Documents {
		size += result.Documents[i].GetResultSize()
	}
	if r.ReadResult = result; !r.ReserveResult(size) {
		r.ReadResult = ReadResult{Outcome: OutcomeOverloaded, Cursor: result.Cursor}
	}
}

// ReserveResult charges size bytes to the ResultBudget, if there is one.
func (r *Request) ReserveResult(size int) bool {
	return size == 0 || r.ResultBudget == nil || r.ResultBudget.ReserveResult(size)
}

// ProbeRead tests whether a primary serves its term. Its sender ignores the document. It must not be modified.
var ProbeRead = &Read{Keys: []Key{NewKey("", "0")}, OmitsSource: true}

// IsProbe reports whether r, which may be nil, asks for no more than ProbeRead does.
func (r *Read) IsProbe() bool {
	return r != nil && r.Kind == ReadKeys && r.OmitsSource && len(r.Keys) == 1 && r.Keys[0] == ProbeRead.Keys[0]
}
