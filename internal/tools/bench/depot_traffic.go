package bench

const (
	readsPerWrite = 2.0 / 7
	// transitSecondCount selects the number of parcels in transit: each gets one scan within this time.
	transitSecondCount = 10
	// storedScanSize is about what a scan of the workload "depot-batches" takes in a table.
	storedScanSize = 1100
	// transitPeriodsPerRetention is a retention of 90 days divided by the five days in which a parcel gets its scans.
	transitPeriodsPerRetention = 18
	fillBulkSize               = 200
)

// KeySpace names one of the three generators that the depot traffic needs.
type KeySpace string

// The key spaces of the depot traffic.
const (
	KeySpaceLive KeySpace = "live" // parcels in transit
	KeySpaceBusy KeySpace = "busy" // a few parcels with long histories
	KeySpaceCold KeySpace = "cold" // the parcels of the fill
)

// TrafficClass is one kind of client of a depot network. It has its own connections, so that it waits for no other class in the generator.
type TrafficClass struct {
	Name     string
	KeySpace KeySpace
	mix      Mix
	// operationShare is the class's operations per write of all classes.
	operationShare       float64
	operationsPerRequest float64
	connectionShare      float64
}

// ListTrafficClasses returns the classes of the depot traffic, which has two reads per seven writes.
func ListTrafficClasses() []TrafficClass {
	singleMix := Mix{OperationScan: 49, OperationRepeatScan: 1, OperationState: 48, OperationLateState: 2}
	groupMix, readMix := Mix{OperationGroup: 1}, Mix{OperationGet: 3, OperationHistory: 2}
	return []TrafficClass{
		{Name: "singles", KeySpace: KeySpaceLive, mix: singleMix, operationShare: 0.2, operationsPerRequest: 1, connectionShare: 0.25},
		{Name: "groups", KeySpace: KeySpaceLive, mix: groupMix, operationShare: 0.28, operationsPerRequest: 2, connectionShare: 0.2},
		{Name: "busy_groups", KeySpace: KeySpaceBusy, mix: groupMix, operationShare: 0.02, operationsPerRequest: 2, connectionShare: 0.04},
		{Name: "batches", KeySpace: KeySpaceLive, mix: Mix{OperationDepotBatch: 1}, operationShare: 0.5, operationsPerRequest: 2 * depotBatchSize, connectionShare: 0.1},
		{Name: "reads", KeySpace: KeySpaceLive, mix: readMix, operationShare: 0.89 * readsPerWrite, operationsPerRequest: 1, connectionShare: 0.3},
		{Name: "busy_reads", KeySpace: KeySpaceBusy, mix: Mix{OperationGet: 3, OperationPage: 2}, operationShare: 0.01 * readsPerWrite, operationsPerRequest: 1, connectionShare: 0.03},
		{Name: "cold_reads", KeySpace: KeySpaceCold, mix: readMix, operationShare: 0.1 * readsPerWrite, operationsPerRequest: 1, connectionShare: 0.08},
	}
}

// DivideLoad returns the class's part of total, whose Rate is in writes per second of all classes.
func (c *TrafficClass) DivideLoad(total Load) Load {
	total.Mix, total.Rate = c.mix, total.Rate*c.operationShare/c.operationsPerRequest
	total.ConnectionCount = max(1, int(float64(total.ConnectionCount)*c.connectionShare))
	return total
}

// BuildTrafficWorkloads returns the workloads of KeySpaceLive and KeySpaceBusy for writeRate writes per second.
func BuildTrafficWorkloads(writeRate float64) map[KeySpace]Workload {
	live := buildWorkload(presets["depot-batches"])
	live.ParcelCount = max(live.BulkSize, int(writeRate/2*transitSecondCount))
	return map[KeySpace]Workload{KeySpaceLive: live, KeySpaceBusy: buildWorkload(presets["busy-parcels"])}
}

// BuildFillWorkload returns the workload of KeySpaceCold. Its first requestCount requests write the scans of one retention
// in chronological order, which take about storedSize bytes in one copy. Its reads are uniform over all of its parcels.
func BuildFillWorkload(storedSize uint64) (workload Workload, requestCount int64) {
	workload = buildWorkload(presets["depot-batches"])
	workload.ParcelCount = max(fillBulkSize, int(storedSize/storedScanSize)/workload.HistoryLength/transitPeriodsPerRetention)
	workload.BulkSize, workload.Skew, workload.ReadsEarlierParcels = fillBulkSize, 0, true
	return workload, int64(storedSize / storedScanSize / fillBulkSize)
}
