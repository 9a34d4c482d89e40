package bench

import (
	"hash/crc32"
	"testing"
	"time"

	"github.com/tidwall/gjson"
)

func TestStreamHasTheDocumentedShares(t *testing.T) {
	const parcelCount, scanCount = 500, 30_000
	for _, shape := range IDShapes {
		stream, err := NewStream(1, parcelCount, shape)
		requireNoError(t, err)
		isCreated, historyLengths := map[string]bool{}, map[string]int{}
		var lateCount, repeatedCount, stateCount int
		var latestTime time.Time
		for write := range stream.IterateWrites(0, scanCount) {
			eventTime := gjson.GetBytes(write.Source, "event_time").Time()
			switch {
			case len(write.Source) != 300 || write.IsRepeated != isCreated[string(write.ID)]:
				t.Fatalf("%s has %d bytes and IsRepeated=%t", write.ID, len(write.Source), write.IsRepeated)
			case write.Version > 0:
				stateCount++
				continue
			case write.IsRepeated:
				repeatedCount++
				continue
			case eventTime.Before(latestTime):
				lateCount++
			default:
				latestTime = eventTime
			}
			isCreated[string(write.ID)] = true
			historyLengths[string(write.Routing)]++
		}
		dayCount := latestTime.Sub(time.UnixMilli(firstEventTime)).Round(time.Hour).Hours() / 24
		if dayCount != 15 || (lateCount*1000/scanCount+5)/10 != 5 || (repeatedCount*1000/scanCount+5)/10 != 2 || (stateCount+500)/1000 != 10 {
			t.Errorf("%s: %g days with %d late scans, %d repeated scans and %d states", shape, dayCount, lateCount, repeatedCount, stateCount)
		}
		for scanIndex := range uint64(scanCount) {
			if routing, length := stream.GetHistory(scanIndex, scanCount); length != historyLengths[string(routing)] {
				t.Fatalf("%s: GetHistory(%d) has %d scans, expected %d", shape, scanIndex, length, historyLengths[string(routing)])
			}
		}
	}
}

func TestLifecycleChecksEveryIDShape(t *testing.T) {
	for _, shape := range IDShapes {
		workload := createTestWorkload()
		workload.IsChronological, workload.IsStateRouted, workload.IDShape, workload.Mix[OperationGroup] = true, true, shape, 1
		generator, store := createTestGenerator(t, workload, 1)
		result := executeRequests(t, generator, 3000, nil)
		requireNoError(t, generator.ReadBack(t.Context(), result))
		requireNoError(t, result.CheckCorrectness())
		executeRequests(t, generator, int64(workload.ParcelCount), Mix{OperationGroup: 1})
		store.deleteDocuments("state-", 1<<30)
		if result := executeRequests(t, generator, 100, Mix{OperationHistory: 1}); result.Violations.Stale != 100 {
			t.Errorf("%s: 100 histories without their states gave %+v", shape, result.Violations)
		}
	}
}

// Published figures of different versions are comparable only if the workload sends the same bytes.
func TestPeakRequestsAreStable(t *testing.T) {
	workload, err := GetWorkload("peak")
	requireNoError(t, err)
	generator, _ := createTestGenerator(t, workload, 1)
	session := &httpSession{driver: &HTTPDriver{indexPath: "/bench"}, endpoint: &httpEndpoint{}}
	sampler, random, checksum := newOperationSampler(workload.Mix), generator.createRandom(), crc32.NewIEEE()
	var request Request
	for range 5000 {
		generator.writeTracker.buildRequest(&request, sampler.drawOperation(random), random)
		checksum.Write(session.appendRequest(nil, &request, appendRequestBody(nil, &request)))
	}
	if checksum.Sum32() != 0x4c24971f {
		t.Errorf("the requests have the checksum %#x, expected 0x4c24971f", checksum.Sum32())
	}
}
