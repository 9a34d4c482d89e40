package endpoints

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"syncset/tests/testcluster"
)

// transition reports whether a response is right in state, and applies the request's effect.
type transition[State any] func(state *State) bool

type claim[State any] struct {
	response response
	apply    transition[State]
	// observation, unless empty, is equal for claims with the same condition and no effect.
	observation string
}

// history holds the claims about one object, which starts in the zero State.
type history[State comparable] struct {
	name string
	// expandState, if set, returns the states that state can have become without a request by callTime.
	expandState func(state State, callTime time.Duration) []State

	mutex      sync.Mutex
	operations []porcupine.Operation
}

// recordClaim requires apply to hold at some moment of the request. After an unknown outcome it may hold at any later moment, or never.
func (h *history[State]) recordClaim(r response, apply transition[State]) {
	h.recordObservation(r, "", apply)
}

func (h *history[State]) recordObservation(r response, observation string, apply transition[State]) {
	operation := porcupine.Operation{Input: claim[State]{r, apply, observation}, Call: int64(r.callTime), Return: int64(r.returnTime)}
	if r.outcome == outcomeUnknown {
		operation.Return = math.MaxInt64
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operations = append(h.operations, operation)
}

func (h *history[State]) applyClaim(state, input, _ any) (successors []any) {
	current, candidates := input.(claim[State]), []State{state.(State)}
	if h.expandState != nil {
		candidates = h.expandState(candidates[0], current.response.callTime)
	}
	for _, candidate := range candidates {
		if current.response.outcome == outcomeUnknown {
			successors = append(successors, candidate)
		}
		if current.apply(&candidate) {
			successors = append(successors, candidate)
		}
	}
	return successors
}

// removeImpliedObservations drops each observation whose interval contains that of an equal one, beside which it can
// always be ordered. The verdict is the same, but the search is exponential in the number of concurrent claims.
func (h *history[State]) removeImpliedObservations() {
	slices.SortStableFunc(h.operations, func(left, right porcupine.Operation) int { return cmp.Compare(left.Return, right.Return) })
	var remaining []porcupine.Operation
	latestCallTimes := map[string]int64{}
	for _, operation := range h.operations {
		observation := operation.Input.(claim[State]).observation
		if callTime, exists := latestCallTimes[observation]; observation == "" || !exists || operation.Call > callTime {
			latestCallTimes[observation], operation.Metadata = operation.Call, len(remaining)
			remaining = append(remaining, operation)
		}
	}
	h.operations = remaining
}

// checkLinearizability returns an error with the requests around the first claim that no order explains.
func (h *history[State]) checkLinearizability() error {
	h.removeImpliedObservations()
	model := porcupine.NondeterministicModel{Init: func() []any { return []any{*new(State)} }, Step: h.applyClaim}
	result, info := porcupine.CheckOperationsVerbose(model.ToModel(), h.operations, testcluster.WaitTimeout)
	if result == porcupine.Ok {
		return nil
	}
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	stuckTime := int64(math.MaxInt64)
	for i, operation := range h.operations {
		if !slices.Contains(longest, i) {
			stuckTime = min(stuckTime, operation.Return)
		}
	}
	nearby := slices.DeleteFunc(slices.Clone(h.operations), func(operation porcupine.Operation) bool { return operation.Call > stuckTime })
	slices.SortFunc(nearby, func(left, right porcupine.Operation) int { return cmp.Compare(left.Return, right.Return) })
	var text strings.Builder
	for _, operation := range nearby[max(0, len(nearby)-60):] {
		isOrdered := slices.Contains(longest, operation.Metadata.(int))
		fmt.Fprintf(&text, "\nordered=%v %s", isOrdered, operation.Input.(claim[State]).response.describe())
	}
	return fmt.Errorf("the history of %s is %s at the response of %v:%s", h.name, result, time.Duration(stuckTime), &text)
}

func (h *history[State]) assertLinearizable(t *testing.T) {
	if err := h.checkLinearizability(); err != nil {
		t.Error(err)
	}
}

// register is the history of an object whose contents are one token, or zero while it is missing.
type register = history[int64]

func expectToken(token int64) transition[int64] {
	return func(state *int64) bool { return *state == token }
}

func storeToken(token int64) transition[int64] {
	return func(state *int64) bool {
		*state = token
		return true
	}
}

// recordRead claims token after a 200, and a missing object after missingOutcome.
func recordRead(h *register, r response, token int64, missingOutcome string) {
	if r.expectOutcome("200", missingOutcome); !r.isRefused() {
		h.recordClaim(r, expectToken(token))
	}
}

func recordWrite(h *register, r response, token int64) {
	if r.expectOutcome("200") {
		h.recordClaim(r, storeToken(token))
	}
}

// recordDeletion allows a 200 for each of two concurrent deletions.
func recordDeletion(h *register, r response, missingOutcome string) {
	if r.expectOutcome("200", missingOutcome) {
		h.recordClaim(r, isPresent)
		h.recordClaim(r, storeToken(0))
	} else if !r.isRefused() {
		h.recordClaim(r, expectToken(0))
	}
}

func TestOnlyImpliedObservationsAreRemoved(t *testing.T) {
	for _, lastCallTime := range []time.Duration{0, 40} {
		var h register
		h.recordClaim(response{callTime: 20, returnTime: 30}, storeToken(1))
		for i := range time.Duration(100) {
			h.recordObservation(response{returnTime: 10 + i}, "has 0", expectToken(0))
		}
		h.recordObservation(response{callTime: lastCallTime, returnTime: 50}, "has 0", expectToken(0))
		if err, isStale := h.checkLinearizability(), lastCallTime > 30; (err != nil) != isStale {
			t.Errorf("lastCallTime=%v: got error %v, isStale=%t", lastCallTime, err, isStale)
		}
	}
}
