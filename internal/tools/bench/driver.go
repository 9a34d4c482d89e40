// Package bench generates parcel-tracking load, checks every answer, and reports latency and cost.
//
// A Generator owns a key space and remembers what was acknowledged in it. Each Generator.Start runs
// one load against a Driver, and Generator.ReadBack reads all acknowledged writes back.
package bench

import (
	"bytes"
	"time"
)

// Driver connects the generator to one kind of store. It is safe for concurrent use.
type Driver interface {
	// GetEndpoints names the addresses that clients are spread over.
	GetEndpoints() []string
	// Connect opens one client's session with GetEndpoints()[endpointIndex].
	Connect(endpointIndex int, deadline time.Time) (Session, error)
	// Probe returns nil if the endpoint serves requests.
	Probe(endpointIndex int, deadline time.Time) error
	// IsLinearizable reports whether histories and version conflicts reflect exactly the durable
	// writes. If not, a history may lag. Reads by id are checked for staleness in either case.
	IsLinearizable() bool
}

// Session sends one request at a time.
type Session interface {
	// Execute makes one attempt and sets the Outcome of every item. An error means that the session
	// is unusable and all outcomes are unknown.
	Execute(request *Request, deadline time.Time) error
	Close()
}

// Action is what a request does to each of its items.
type Action uint8

// Writes come before reads.
const (
	// ActionCreate stores Source unless the document exists.
	ActionCreate Action = iota
	// ActionPutVersion stores Source unless the document's version is at least Version.
	ActionPutVersion
	// ActionUpdate merges Source into the document or creates it, and sets ResultVersion.
	ActionUpdate
	// ActionDelete deletes the document.
	ActionDelete
	// ActionGet sets ResultVersion and ResultSource.
	ActionGet
	// ActionHistory sets Request.Hits to the documents with the single item's Routing. With
	// IDShapeParcelFirst, the ids of all scans begin with Routing.
	ActionHistory
)

// IsWrite reports whether the action can change a document.
func (a Action) IsWrite() bool { return a < ActionGet }

// Outcome is the result of one attempt on one item.
type Outcome uint8

// The outcomes from OutcomeOverloaded on are retried.
const (
	OutcomeOK Outcome = iota
	OutcomeConflict
	OutcomeNotFound
	// OutcomeInvalid is a response that no correct store gives to the generator's requests.
	OutcomeInvalid
	// OutcomeOverloaded and OutcomeUnavailable say that the item was not applied.
	OutcomeOverloaded
	OutcomeUnavailable
	OutcomeUnknown
)

var outcomeNames = [...]string{"ok", "conflict", "not_found", "invalid", "overloaded", "unavailable", "unknown"}

func (o Outcome) String() string { return outcomeNames[o] }

// Item is one document of a request.
type Item struct {
	// Routing is empty for a document that is routed by its ID. Neither needs escaping.
	Routing, ID, Source []byte
	Version             uint64

	Outcome       Outcome
	ResultVersion uint64
	// ResultSource is the document, or the store's explanation of a failure.
	ResultSource []byte

	expectation expectation
}

// Hit is one document of a history.
type Hit struct{ ID, Source []byte }

// Request is one call to the store.
type Request struct {
	Action Action
	// IsBatch selects the multi-document call. Only ActionCreate, ActionPutVersion and ActionGet use it.
	IsBatch bool
	Items   []Item
	// HitLimit is the maximum number of Hits.
	HitLimit int
	Hits     []Hit

	buffer []byte
}

// GetItemAction returns Action, except for the state in a batch of ActionCreate that is an atomic group.
func (r *Request) GetItemAction(item *Item) Action {
	if item.Version > 0 {
		return ActionPutVersion
	}
	return r.Action
}

// getRoutingKey returns the value that selects the shard of all items, or nil if there is none.
func (r *Request) getRoutingKey() []byte {
	first := &r.Items[0]
	if len(first.Routing) == 0 && len(r.Items) == 1 {
		return first.ID
	}
	for index := range r.Items {
		if len(first.Routing) == 0 || !bytes.Equal(r.Items[index].Routing, first.Routing) {
			return nil
		}
	}
	return first.Routing
}

// CopyText returns a copy of text that is valid as long as the request.
func (r *Request) CopyText(text string) []byte {
	return r.extendBuffer(append(r.buffer, text...))
}

// extendBuffer takes the result of appending to r.buffer, and returns the appended part.
func (r *Request) extendBuffer(extended []byte) []byte {
	appended := extended[len(r.buffer):len(extended):len(extended)]
	r.buffer = extended
	return appended
}

// SetOutcomes gives all items the same outcome and explanation.
func (r *Request) SetOutcomes(outcome Outcome, explanation string) {
	copied := r.CopyText(explanation)
	for index := range r.Items {
		r.Items[index].Outcome, r.Items[index].ResultSource = outcome, copied
	}
}

func (r *Request) resetItems(action Action, isBatch bool) {
	*r = Request{Action: action, IsBatch: isBatch, Items: r.Items[:0], Hits: r.Hits[:0], buffer: r.buffer[:0]}
}
