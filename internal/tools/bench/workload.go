package bench

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// Operation is one kind of request in a Mix.
type Operation string

// The operations of a Mix.
const (
	OperationScan       Operation = "scan"        // create a new scan
	OperationRepeatScan Operation = "repeat-scan" // create an acknowledged scan again; expects a conflict
	OperationBulk       Operation = "bulk"        // create BulkSize new scans
	OperationGroup      Operation = "group"       // create a new scan and write its state in one _bulk, which is an atomic group
	OperationState      Operation = "state"       // write the delivery state with a newer external version
	OperationLateState  Operation = "late-state"  // write it with an older version; expects a conflict
	OperationUpdate     Operation = "update"      // _update the preferences
	OperationDelete     Operation = "delete"      // delete an acknowledged scan
	OperationGet        Operation = "get"         // read the delivery state
	OperationMultiGet   Operation = "mget"        // read MultiGetSize delivery states
	OperationHistory    Operation = "history"     // read all scans of a parcel
	OperationPage       Operation = "page"        // read the first pageSize documents of a parcel
	OperationDepotBatch Operation = "depot-batch" // create BulkSize new scans, each with its state, in one _bulk
)

var allOperations = []Operation{OperationScan, OperationRepeatScan, OperationBulk, OperationState, OperationLateState,
	OperationUpdate, OperationDelete, OperationGet, OperationMultiGet, OperationHistory, OperationGroup, OperationPage, OperationDepotBatch}

const (
	pageSize       = 10
	depotBatchSize = 30
)

func (o Operation) isRead() bool {
	return o == OperationGet || o == OperationMultiGet || o == OperationHistory || o == OperationPage
}

// IDShape is the format of scan ids.
type IDShape string

// The zero value is IDShapeParcelFirst.
const (
	IDShapeParcelFirst IDShape = "parcel-first" // PARCEL-NUMBER
	IDShapeTimeFirst   IDShape = "time-first"   // MILLISECONDS-PARCEL-NUMBER
	IDShapeUUID        IDShape = "uuid"         // a random UUID
)

// IDShapes lists the valid values of Workload.IDShape.
var IDShapes = []IDShape{IDShapeParcelFirst, IDShapeTimeFirst, IDShapeUUID}

// Mix gives each operation's relative share of the requests.
type Mix map[Operation]float64

// Workload describes the data and the requests.
type Workload struct {
	Mix Mix
	// ParcelCount is the number of parcels in transit. One that has HistoryLength scans is replaced
	// by a new one with the same popularity.
	ParcelCount   int
	HistoryLength int
	// Skew is the Zipf exponent of the parcels' popularity. Zero is uniform.
	Skew         float64
	DocumentSize int
	// MaxScanSize, if positive, draws the size of each scan uniformly from MinScanSize to it, in place of DocumentSize.
	MinScanSize, MaxScanSize int
	BulkSize                 int
	// MinBulkSize, if positive, draws the size of each bulk request uniformly from it to BulkSize.
	MinBulkSize  int
	MultiGetSize int
	// PreloadScanCount is the number of scans that Generator.Preload writes for each parcel.
	PreloadScanCount int
	IDShape          IDShape
	// IsChronological sends scans in the order of chronology.go. Skew then applies only to the other operations.
	IsChronological bool
	// IsStateRouted gives a state its parcel's routing value, which puts it in the shard and the history of its scans.
	IsStateRouted bool
	// ReadsEarlierParcels makes a read choose uniformly among all parcels that its slot has held, instead of the current one.
	ReadsEarlierParcels bool
}

// selectDepotDocuments selects the documents of a large depot network: scans of 1 to 2 KB with random ids, and small states.
func (w *Workload) selectDepotDocuments() {
	w.MinScanSize, w.MaxScanSize, w.IDShape, w.IsStateRouted, w.BulkSize = 1000, 2000, IDShapeUUID, true, depotBatchSize
}

// presets are changes to the main workload.
var presets = map[string]func(*Workload){
	"main": func(*Workload) {},
	"peak": func(w *Workload) {
		w.Mix = Mix{OperationScan: 73, OperationRepeatScan: 2, OperationState: 24, OperationLateState: 1, OperationGet: 12, OperationHistory: 8}
	},
	"lifecycle": func(w *Workload) {
		w.Mix = Mix{OperationScan: 73, OperationRepeatScan: 1.5, OperationState: 24, OperationLateState: 1.3, OperationGet: 12, OperationHistory: 8}
		w.IsChronological, w.IsStateRouted = true, true
	},
	"groups": func(w *Workload) { w.Mix, w.IsChronological, w.IsStateRouted = Mix{OperationGroup: 1}, true, true },
	"depot-batches": func(w *Workload) {
		w.selectDepotDocuments()
		w.Mix, w.IsChronological = Mix{OperationDepotBatch: 1}, true
	},
	"busy-parcels": func(w *Workload) {
		w.selectDepotDocuments()
		w.Mix, w.ParcelCount, w.HistoryLength = Mix{OperationGroup: 8, OperationGet: 1, OperationPage: 1}, 10, 10_000
	},
	"writes": func(w *Workload) { w.Mix = Mix{OperationScan: 1} },
	"bulk":   func(w *Workload) { w.Mix = Mix{OperationBulk: 1} },
	"gets":   func(w *Workload) { w.Mix, w.PreloadScanCount = Mix{OperationGet: 1}, 1 },
	"mget":   func(w *Workload) { w.Mix, w.PreloadScanCount = Mix{OperationMultiGet: 1}, 1 },
	"histories": func(w *Workload) {
		w.Mix, w.ParcelCount, w.PreloadScanCount = Mix{OperationHistory: 1}, 50_000, 10
	},
	"long-histories": func(w *Workload) {
		w.Mix, w.ParcelCount, w.HistoryLength, w.PreloadScanCount = Mix{OperationHistory: 1}, 200, 1000, 1000
	},
	"hot-key": func(w *Workload) { w.Mix, w.ParcelCount = Mix{OperationState: 1, OperationGet: 1}, 1 },
	"update":  func(w *Workload) { w.Mix = Mix{OperationUpdate: 1} },
	"deletes": func(w *Workload) { w.Mix = Mix{OperationScan: 50, OperationDelete: 45, OperationHistory: 5} },
	"large-documents": func(w *Workload) {
		w.Mix, w.ParcelCount, w.DocumentSize = Mix{OperationScan: 2, OperationState: 1, OperationGet: 1}, 1000, 500_000
	},
}

// ListWorkloads returns the names that GetWorkload accepts.
func ListWorkloads() []string { return slices.Sorted(maps.Keys(presets)) }

// GetWorkload returns a predefined workload.
func GetWorkload(name string) (Workload, error) {
	applyPreset := presets[name]
	if applyPreset == nil {
		return Workload{}, fmt.Errorf("unknown workload %q, expected one of %s", name, strings.Join(ListWorkloads(), ", "))
	}
	return buildWorkload(applyPreset), nil
}

func buildWorkload(applyPreset func(*Workload)) Workload {
	workload := Workload{
		Mix: Mix{OperationScan: 54, OperationRepeatScan: 2, OperationBulk: 0.1, OperationState: 18, OperationLateState: 1,
			OperationGet: 15, OperationHistory: 10},
		ParcelCount: 100_000, HistoryLength: 20, Skew: 0.99, DocumentSize: 300, BulkSize: 100, MultiGetSize: 20,
	}
	applyPreset(&workload)
	return workload
}

// Validate checks every field. Its errors name the command-line flags.
func (w *Workload) Validate() error {
	for _, field := range []struct {
		flag                    string
		value, minimum, maximum int
	}{
		{"parcels", w.ParcelCount, 1, 100_000_000}, {"history-length", w.HistoryLength, 1, 10_000},
		{"document-size", w.DocumentSize, 1, 64 << 20}, {"bulk-size", w.BulkSize, 1, 100_000},
		{"mget-size", w.MultiGetSize, 1, 10_000}, {"preload", w.PreloadScanCount, 0, w.HistoryLength},
	} {
		if field.value < field.minimum || field.value > field.maximum {
			return fmt.Errorf("--%s is %d, expected %d to %d", field.flag, field.value, field.minimum, field.maximum)
		}
	}
	if w.IDShape != "" && !slices.Contains(IDShapes, w.IDShape) {
		return fmt.Errorf("--id-shape is %q, expected one of %v", w.IDShape, IDShapes)
	}
	if !(w.Skew >= 0 && w.Skew <= 10) {
		return fmt.Errorf("--skew is %g, expected 0 to 10", w.Skew)
	}
	return w.validateMix(w.Mix)
}

func (w *Workload) validateMix(mix Mix) error {
	if mix[OperationGroup]+mix[OperationDepotBatch] > 0 && !w.IsStateRouted {
		return errors.New("--mix has the operation group or depot-batch, which needs --workload lifecycle, groups, depot-batches or busy-parcels")
	}
	return mix.validateWeights()
}

func (m Mix) validateWeights() error {
	total := 0.0
	for operation, weight := range m {
		if !slices.Contains(allOperations, operation) {
			return fmt.Errorf("--mix has the unknown operation %q, expected one of %v", operation, allOperations)
		}
		if !(weight >= 0 && weight <= 1e9) {
			return fmt.Errorf("--mix gives %s the weight %g, expected 0 to 1e9", operation, weight)
		}
		total += weight
	}
	if total == 0 {
		return errors.New("--mix has no positive weight")
	}
	return nil
}

// operationSampler draws operations from a Mix.
type operationSampler struct {
	operations        []Operation
	cumulativeWeights []float64
}

func newOperationSampler(mix Mix) (sampler operationSampler) {
	total := 0.0
	for _, operation := range allOperations {
		if mix[operation] > 0 {
			total += mix[operation]
			sampler.operations = append(sampler.operations, operation)
			sampler.cumulativeWeights = append(sampler.cumulativeWeights, total)
		}
	}
	return sampler
}

func (s *operationSampler) drawOperation(random *rand.Rand) Operation {
	index, _ := slices.BinarySearch(s.cumulativeWeights, random.Float64()*s.cumulativeWeights[len(s.operations)-1])
	return s.operations[index]
}

// drawZipfRank returns a rank below count with a probability close to proportional to
// (rank+1)^-skew. It inverts the continuous distribution on [0.5, count+0.5), because rand.Zipf
// needs an exponent above 1.
func drawZipfRank(random *rand.Rand, count int, skew float64) uint32 {
	ratio := 2*float64(count) + 1
	var position float64
	if exponent := 1 - skew; math.Abs(exponent) < 1e-6 {
		position = math.Pow(ratio, random.Float64())
	} else {
		position = math.Pow(1+random.Float64()*(math.Pow(ratio, exponent)-1), 1/exponent)
	}
	return uint32(max(0, min(float64(count-1), (position-1)/2)))
}
