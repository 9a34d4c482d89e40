package audit

import (
	"cmp"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"
)

const historyLength = 12

// generateHistory executes random operations on one key, and returns them with overlapping intervals. Some writes lose
// their answer, and some intervals omit the time of execution, which can make the history illegal.
func generateHistory(random *rand.Rand) []*operation {
	var state keyState
	var operations []*operation
	client := &workloadClient{random: random}
	for i := range int64(historyLength) {
		o := &operation{Kind: client.selectKind(kindGet, kindGet, kindIndex, kindIndex, kindCreate, kindUpdate, kindDelete), Written: i + 1}
		o.Call, o.Return = 10*i-random.Int64N(25), 10*i+random.Int64N(25)
		if random.IntN(8) == 0 {
			o.Call = random.Int64N(120)
			o.Return = o.Call + 5
		}
		operations = append(operations, o)
		if o.Kind == kindGet {
			if o.Status = http.StatusNotFound; state.exists {
				o.Status, o.revision = http.StatusOK, revision{Version: state.version, Value: state.value, Patch: state.patch}
			}
			continue
		}
		if previous := operations[max(0, i-1)]; previous != o && previous.isWrite() && random.IntN(2) == 0 {
			previous.Batch = cmp.Or(previous.Batch, i)
			o.Batch, o.Call, o.Return = previous.Batch, previous.Call, previous.Return
		}
		if choice := random.IntN(6); choice == 0 {
			o.Condition = &revision{Version: max(1, state.version-random.Int64N(2))}
		} else if choice == 1 {
			o.VersionType, o.ExternalVersion = client.selectKind("external", "external_gte"), max(1, state.version+random.Int64N(4)-1)
		}
		o.RequiresDocument = o.Kind == kindUpdate && random.IntN(2) == 0
		next, status := evaluateWrite(state, o)
		choice := random.IntN(5)
		if choice > 0 {
			state = next
		}
		if choice > 1 {
			o.Status, o.Version = status, next.version
		}
		if o.Batch != 0 && random.IntN(8) == 0 { // The request had the items in the opposite order.
			operations[i-1], operations[i] = o, operations[i-1]
		}
	}
	return operations
}

// checkWithPorcupine adds an operation after all answers. An unanswered write that is ordered after it was not applied.
func checkWithPorcupine(operations []*operation) bool {
	history := []porcupine.Operation{{Call: math.MaxInt64 - 2, Return: math.MaxInt64 - 1}}
	type orderedState struct {
		keyState
		lastItemsByBatch [historyLength]int
	}
	isBatchAnswered := map[int64]bool{}
	for _, o := range operations {
		isBatchAnswered[o.Batch] = isBatchAnswered[o.Batch] || o.isBulkItem() && o.isAnswered()
		history = append(history, porcupine.Operation{Input: o, Call: o.Call, Return: o.Return})
		if !o.isAnswered() {
			history[len(history)-1].Return = math.MaxInt64
		}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return orderedState{} },
		Step: func(state, input, _ any) (bool, any) {
			if state == nil || input == nil {
				return true, nil
			}
			next, o := state.(orderedState), input.(*operation)
			if item := slices.Index(operations, o); isBatchAnswered[o.Batch] {
				if item < next.lastItemsByBatch[o.Batch] {
					return false, next
				}
				next.lastItemsByBatch[o.Batch] = item
			}
			isLegal, nextKey := applyOperation(next.keyState, o)
			next.keyState = nextKey
			return isLegal, next
		},
	}, history)
}

// copyReadResult gives one read the result of another, if there are two.
func copyReadResult(random *rand.Rand, operations []*operation) {
	reads := slices.DeleteFunc(slices.Clone(operations), (*operation).isWrite)
	if len(reads) > 1 {
		order := random.Perm(len(reads))
		reads[order[0]].Status, reads[order[0]].revision = reads[order[1]].Status, reads[order[1]].revision
	}
}

func TestSearchAgreesWithPorcupine(t *testing.T) {
	t.Run("moved intervals", func(t *testing.T) { compareWithPorcupine(t, false, 20) })
	t.Run("copied read result", func(t *testing.T) { compareWithPorcupine(t, true, 5) })
}

// compareWithPorcupine requires at least minPercent each of legal and of illegal histories.
func compareWithPorcupine(t *testing.T, copiesReadResult bool, minPercent int) {
	const historyCount = 20_000
	legalCount := 0
	for seed := range uint64(historyCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		operations := generateHistory(random)
		if copiesReadResult {
			copyReadResult(random, operations)
		}
		isLegal := checkWithPorcupine(operations)
		if violation := findKeyViolation(operations); isLegal != (violation == "") {
			t.Fatalf("seed %d: Porcupine returned %t, findKeyViolation %q, for %v", seed, isLegal, violation, operations)
		}
		if isLegal {
			legalCount++
		}
	}
	t.Logf("%d of %d histories are legal", legalCount, historyCount)
	if min(legalCount, historyCount-legalCount) < historyCount*minPercent/100 {
		t.Errorf("%d of %d histories are legal, expected %d%% to %d%%", legalCount, historyCount, minPercent, 100-minPercent)
	}
}
