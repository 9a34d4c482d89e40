package endpoints

import (
	"math"
	"testing"
	"time"
)

type indexPhase int

const (
	phaseMissing indexPhase = iota
	phaseOpen
	// phaseDeleting is after the start of a deletion, while shards may still serve.
	phaseDeleting
	// phaseFenced is an index that serves nothing, and whose name is still in use.
	phaseFenced
)

// definition is what an index takes from its template or snapshot.
type definition struct {
	// token is in the mapping's _meta.
	token                          int64
	isRoutingRequired, isProtected bool
}

// parcelDocuments has the tokens of one routing value's two documents. Zero is a missing document.
type parcelDocuments [2]int64

// indexState describes an index name, its template and one parcel in the index.
type indexState struct {
	phase      indexPhase
	definition definition
	documents  parcelDocuments
	// deletionEndTime is when the first request that waited for the deletion returned.
	deletionEndTime time.Duration
	// template is zero while there is none.
	template definition
}

func (s *indexState) isServing() bool { return s.phase == phaseOpen || s.phase == phaseDeleting }
func (s *indexState) isListed() bool  { return s.phase != phaseMissing }
func (s *indexState) isMissing() bool { return s.phase == phaseMissing }

func (s *indexState) createIndex(initial definition, documents parcelDocuments) bool {
	wasMissing := s.isMissing()
	s.phase, s.definition, s.documents = phaseOpen, initial, documents
	return wasMissing
}

// startDeletion also joins a deletion in progress.
func (s *indexState) startDeletion(returnTime time.Duration) bool {
	if s.phase == phaseOpen {
		s.phase, s.deletionEndTime = phaseDeleting, math.MaxInt64
	}
	s.deletionEndTime = min(s.deletionEndTime, returnTime)
	return s.isListed() && !s.definition.isProtected
}

// newIndexHistory lets a deletion advance at any moment. With isCreatedByWrites, so can a missing index appear.
func newIndexHistory(name string, isCreatedByWrites bool) *history[indexState] {
	return &history[indexState]{name: name, expandState: func(state indexState, callTime time.Duration) (states []indexState) {
		if state.phase >= phaseDeleting {
			for ; state.phase <= phaseFenced && callTime <= state.deletionEndTime; state.phase++ {
				states = append(states, state)
			}
			state = indexState{template: state.template}
		}
		if states = append(states, state); state.isMissing() && isCreatedByWrites {
			state.createIndex(state.template, parcelDocuments{})
			states = append(states, state)
		}
		return states
	}}
}

func expectDocument(position int, token int64) transition[indexState] {
	return func(s *indexState) bool { return s.isServing() && s.documents[position] == token }
}

// This shows that the model rejects the answers that it is meant to find.
func TestIndexModelRejectsWrongAnswers(t *testing.T) {
	restore := func(s *indexState) bool { return s.createIndex(definition{}, parcelDocuments{7, 7}) }
	protect := func(s *indexState) bool {
		s.definition.isProtected = true
		return s.phase == phaseOpen
	}
	deleteIndex := func(s *indexState) bool { return s.startDeletion(15) }
	for name, testCase := range map[string]struct {
		// Claim i has the interval [10*i, 10*i+5].
		claims  []transition[indexState]
		isRight bool
	}{
		"restored document":         {[]transition[indexState]{restore, expectDocument(0, 7)}, true},
		"missing after deletion":    {[]transition[indexState]{restore, deleteIndex, (*indexState).isMissing}, true},
		"empty after restore":       {[]transition[indexState]{restore, expectDocument(0, 0)}, false},
		"document after deletion":   {[]transition[indexState]{restore, deleteIndex, expectDocument(0, 7)}, false},
		"missing without deletion":  {[]transition[indexState]{restore, (*indexState).isMissing}, false},
		"deleted despite protected": {[]transition[indexState]{restore, protect, deleteIndex}, false},
	} {
		h := newIndexHistory(name, false)
		for i, apply := range testCase.claims {
			h.recordClaim(response{callTime: time.Duration(10 * i), returnTime: time.Duration(10*i + 5)}, apply)
		}
		if err := h.checkLinearizability(); (err == nil) != testCase.isRight {
			t.Errorf("%s: error is %v, expected isRight=%v", name, err, testCase.isRight)
		}
	}
}
