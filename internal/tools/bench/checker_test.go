package bench

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestCorrectStoreHasNoViolationsThroughRetries(t *testing.T) {
	workload := createTestWorkload()
	workload.PreloadScanCount = 2
	generator, store := createTestGenerator(t, workload, 1)
	var attemptCount atomic.Int64
	store.intercept = func(_ int, request *Request) error {
		switch attemptCount.Add(1) % 20 {
		case 3:
			return errConnectionReset
		case 7:
			store.applyRequest(request)
			return errConnectionReset
		case 11:
			store.applyRequest(request)
			request.Items[0].Outcome = OutcomeUnknown
		case 15:
			request.SetOutcomes(OutcomeOverloaded, "")
		default:
			store.applyRequest(request)
		}
		return nil
	}
	requireNoError(t, generator.Preload(t.Context()))
	result := executeRequests(t, generator, 10_000, nil)
	requireNoError(t, generator.ReadBack(t.Context(), result))
	requireNoError(t, result.CheckCorrectness())
	summary := result.Summarize()
	if summary.ErrorCount < 1000 || summary.AbandonedCount != 0 || summary.ReadBackCount < 1000 || summary.FailedNodeClients != nil {
		t.Errorf("summary is %+v, expected many errors and documents, and no abandoned operation or failed node", summary)
	}
}

func TestDepotWorkloadsHaveNoViolationsOnACorrectStore(t *testing.T) {
	for name, mix := range map[string]Mix{"busy-parcels": nil, "depot-batches": {OperationDepotBatch: 1, OperationHistory: 10}} {
		workload, err := GetWorkload(name)
		requireNoError(t, err)
		workload.ParcelCount, workload.ReadsEarlierParcels = 10, true
		generator, store := createTestGenerator(t, workload, 1)
		result := executeRequests(t, generator, 1000, mix)
		requireNoError(t, generator.ReadBack(t.Context(), result))
		requireNoError(t, result.CheckCorrectness())
		scanSizes := map[int]bool{}
		for routing, documents := range store.byRouting {
			for id, document := range documents {
				if size := len(document.source); routing != "" && !strings.HasPrefix(id, "state-") {
					scanSizes[size] = true
					if size < workload.MinScanSize || size > workload.MaxScanSize {
						t.Fatalf("%s: scan %s has %d bytes, expected %d to %d", name, id, size, workload.MinScanSize, workload.MaxScanSize)
					}
				}
			}
		}
		if len(scanSizes) < 100 {
			t.Errorf("%s: the scans have %d distinct sizes, expected at least 100", name, len(scanSizes))
		}
	}
}

func TestCheckerDetectsIncorrectAnswers(t *testing.T) {
	setOutcome := func(outcome Outcome) func(*Request) {
		return func(request *Request) { request.SetOutcomes(outcome, "") }
	}
	testCases := []struct {
		name      string
		operation Operation
		alter     func(*Request)
		expected  string
	}{
		{"missing state", OperationGet, setOutcome(OutcomeNotFound), "stale"},
		{"missing state in mget", OperationMultiGet, func(r *Request) { r.Items[1].Outcome = OutcomeNotFound }, "stale"},
		{"future state version", OperationGet, func(r *Request) { r.Items[0].ResultVersion += 1000 }, "wrong"},
		{"altered state", OperationGet, func(r *Request) { r.Items[0].ResultSource[200]++ }, "wrong"},
		{"missing hit", OperationHistory, func(r *Request) { r.Hits = r.Hits[1:] }, "stale"},
		{"short page", OperationPage, func(r *Request) { r.Hits = r.Hits[1:] }, "stale"},
		{"altered hit of a page", OperationPage, func(r *Request) { r.Hits[0].Source[200]++ }, "wrong"},
		{"repeated hit", OperationHistory, func(r *Request) { r.Hits = append(r.Hits, r.Hits[0]) }, "wrong"},
		{"altered hit", OperationHistory, func(r *Request) { r.Hits[0].Source[200]++ }, "wrong"},
		{"repeated scan accepted", OperationRepeatScan, setOutcome(OutcomeOK), "lost"},
		{"late state accepted", OperationLateState, setOutcome(OutcomeOK), "lost"},
		{"conflict on a new scan", OperationScan, setOutcome(OutcomeConflict), "wrong"},
		{"conflict on the newest state", OperationState, setOutcome(OutcomeConflict), "wrong"},
		{"delete finds nothing", OperationDelete, setOutcome(OutcomeNotFound), "lost"},
		{"update version does not increase", OperationUpdate, func(r *Request) { r.Items[0].ResultVersion = 0 }, "lost"},
		{"invalid response", OperationBulk, func(r *Request) { r.Items[2].Outcome = OutcomeInvalid }, "wrong"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			workload := createTestWorkload()
			workload.PreloadScanCount = 2
			generator, store := createTestGenerator(t, workload, 1)
			requireNoError(t, generator.Preload(t.Context()))
			store.intercept = func(_ int, request *Request) error {
				store.applyRequest(request)
				testCase.alter(request)
				return nil
			}
			result := executeRequests(t, generator, 1, Mix{testCase.operation: 1})
			v := result.Violations
			if v.Lost+v.Stale+v.Wrong != 1 || !strings.Contains(v.Examples[0], ": "+testCase.expected+": ") || result.CheckCorrectness() == nil {
				t.Errorf("violations are %+v, expected one that is %s", v, testCase.expected)
			}
		})
	}
}

func TestReadBackCountsEveryLostDocument(t *testing.T) {
	generator, store := createTestGenerator(t, createTestWorkload(), 1)
	result := executeRequests(t, generator, 3000, nil)
	if result.Summarize().Lost != nil {
		t.Error("lost is reported before the read-back, expected null")
	}
	store.deleteDocuments("PK", 7)
	store.deleteDocuments("state-", 3)
	store.deleteDocuments("preferences-", 2)
	requireNoError(t, generator.ReadBack(t.Context(), result))
	if v := result.Violations; v.Lost != 12 || v.Stale != 0 || v.Wrong != 0 {
		t.Errorf("violations are %+v, expected 12 lost", v)
	}
}

func TestReadBackDetectsIgnoredWrites(t *testing.T) {
	for _, operation := range []Operation{OperationDelete, OperationState} {
		workload := createTestWorkload()
		workload.PreloadScanCount = 2
		generator, store := createTestGenerator(t, workload, 1)
		requireNoError(t, generator.Preload(t.Context()))
		store.intercept = func(_ int, request *Request) error {
			request.SetOutcomes(OutcomeOK, "")
			return nil
		}
		result := executeRequests(t, generator, 1, Mix{operation: 1})
		store.intercept = nil
		requireNoError(t, generator.ReadBack(t.Context(), result))
		if result.Violations.Lost != 1 {
			t.Errorf("%s: violations are %+v, expected 1 lost", operation, result.Violations)
		}
	}
}

func TestReadBackDetectsAppliedRefusals(t *testing.T) {
	generator, store := createTestGenerator(t, createTestWorkload(), 1)
	store.intercept = func(_ int, request *Request) error {
		store.applyRequest(request)
		request.SetOutcomes(OutcomeOverloaded, "")
		return nil
	}
	result, err := generator.Execute(t.Context(), Load{Mix: Mix{OperationScan: 1}, ConnectionCount: 1, Duration: time.Hour,
		RequestLimit: 4, RetryPolicy: RetryPolicy{DropsOverloaded: true}})
	requireNoError(t, err)
	store.intercept = nil
	requireNoError(t, generator.ReadBack(t.Context(), result))
	if summary := result.Summarize(); summary.Wrong != 4 || summary.AbandonedCount != 4 {
		t.Errorf("summary is %+v, expected 4 wrong and 4 abandoned", summary)
	}
}

func TestSeedCannotBeReused(t *testing.T) {
	_, store := createTestGenerator(t, createTestWorkload(), 5)
	if _, err := NewGenerator(t.Context(), store, createTestWorkload(), 5); err == nil || !strings.Contains(err.Error(), "--seed 5") {
		t.Errorf("error is %v, expected one that names --seed 5", err)
	}
}

func TestDocumentsAreValidDistinctAndSized(t *testing.T) {
	for _, size := range []int{300, 2000, 500_000} {
		factory := newDocumentFactory(1, Workload{DocumentSize: size})
		var previous []byte
		for index := range uint32(300) {
			source := factory.appendSource(nil, documentKind(index%3), parcel{index % 7, index}, index*33)
			if len(source) != size || !json.Valid(source) || bytes.Equal(source, previous) {
				t.Fatalf("document has %d bytes, expected %d of new, valid JSON: %.400s", len(source), size, source)
			}
			previous = source
		}
	}
}

func TestZipfRanksFollowTheExponent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, skew := range []float64{0, 0.5, 0.99, 1, 1.3} {
		var counts [100]float64
		for range 400_000 {
			counts[drawZipfRank(random, len(counts), skew)]++
		}
		if exponent := math.Log10(counts[9] / counts[99]); math.Abs(exponent-skew) > 0.08 {
			t.Errorf("ranks 10 and 100 give the exponent %.2f, expected %.2f", exponent, skew)
		}
	}
}

func TestPredefinedWorkloadsAreValid(t *testing.T) {
	for _, name := range ListWorkloads() {
		workload, err := GetWorkload(name)
		requireNoError(t, err)
		requireNoError(t, workload.Validate())
	}
}

func TestReadBackSampleReadsAFractionAndFindsLosses(t *testing.T) {
	workload := createTestWorkload()
	workload.ParcelCount, workload.PreloadScanCount = 2000, 2
	generator, store := createTestGenerator(t, workload, 1)
	requireNoError(t, generator.Preload(t.Context()))
	if count := generator.CountDocuments(); count != 6001 {
		t.Errorf("CountDocuments=%d, expected 4000 scans, 2000 states and the marker", count)
	}
	store.deleteDocuments("state-", workload.ParcelCount)
	result := new(Result)
	requireNoError(t, generator.ReadBackSample(t.Context(), result, 0.25))
	if result.ReadBackCount < 1200 || result.ReadBackCount > 1800 || result.Violations.Lost != result.ReadBackCount/3 {
		t.Errorf("ReadBackCount=%d and Lost=%d, expected about 1500 and a third of that", result.ReadBackCount, result.Violations.Lost)
	}
}
