package chaos

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// generateHistory executes random operations on a register, then damages half of the histories.
func generateHistory(random *rand.Rand) (operations []*operation) {
	var register registerState
	kinds := []operationKind{kindRead, kindRead, kindRead, kindIndex, kindCreate, kindUpdate, kindDelete, kindCompareAndSet, kindExternal}
	for index := range 10 {
		point := time.Duration(10 * index)
		current := &operation{
			Kind: kinds[random.IntN(len(kinds))], Outcome: outcomeUnknown,
			CallTime: point - time.Duration(random.IntN(30)), ReturnTime: point + time.Duration(random.IntN(30)),
		}
		if current.Kind != kindRead && current.Kind != kindDelete {
			current.Value = uint64(index + 1)
		}
		current.Condition = documentState{Value: uint64(1 + random.IntN(index+1)), Version: uint64(1 + random.IntN(2*index+1))}
		operations = append(operations, current)
		isUnknown := current.Kind != kindRead && random.IntN(3) == 0
		if isUnknown && random.IntN(2) == 0 {
			continue
		}
		_, next := applyOperation(register, current)
		if next != register || (current.Kind == kindRead && next.value != 0) {
			current.Result = documentState{Value: next.value, Version: next.version}
		}
		for _, current.Outcome = range []outcome{outcomePresent, outcomeAbsent, outcomeConflict} {
			if isLegal, _ := applyOperation(register, current); isLegal {
				break
			}
		}
		if register = next; isUnknown {
			current.Outcome, current.Result = outcomeUnknown, documentState{}
		}
	}
	if first, second := operations[random.IntN(10)], operations[random.IntN(10)]; random.IntN(2) == 0 {
		first.CallTime, first.ReturnTime = second.CallTime, second.ReturnTime
	} else if first.Kind == kindRead && second.Kind == kindRead {
		first.Outcome, first.Result = second.Outcome, second.Result
	}
	return operations
}

func TestRestrictedSearchAgreesWithUnrestrictedSearch(t *testing.T) {
	unrestricted := porcupine.Model{
		Init: func() any { return registerState{} },
		Step: func(state, input, _ any) (bool, any) {
			return applyOperation(state.(registerState), input.(*operation))
		},
	}
	random, resultCounts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 20_000 {
		operations := generateHistory(random)
		var history []porcupine.Operation
		for _, current := range operations {
			converted := porcupine.Operation{Input: current, Call: int64(current.CallTime), Return: int64(current.ReturnTime)}
			if current.Outcome == outcomeUnknown {
				converted.Return = math.MaxInt64
			}
			history = append(history, converted)
		}
		expected := porcupine.CheckOperations(unrestricted, history)
		if actual := porcupine.CheckOperations(prepareSearch(operations)); actual != expected {
			t.Fatalf("restricted search gives %v, expected %v, for %v", actual, expected, operations)
		}
		resultCounts[expected]++
	}
	if resultCounts[true] < 1000 || resultCounts[false] < 1000 {
		t.Fatalf("result counts are %v, expected at least 1000 of each", resultCounts)
	}
}
