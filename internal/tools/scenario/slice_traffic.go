package scenario

import (
	"context"
	"time"

	"syncset/internal/tools/bench"
)

const (
	readsPerWrite = 2.0 / 7
	// transitSecondCount selects the number of parcels in transit: each gets one scan within this time.
	transitSecondCount = 10
	// connectDuration is the time that the clients of all classes get to connect before their common start.
	connectDuration = 3 * time.Second
)

// trafficClass is one kind of client. It has its own connections, so that it waits for no other class in the generator.
type trafficClass struct {
	name     string
	keySpace *Load
	mix      bench.Mix
	// operationShare is the class's operations per write of all classes.
	operationShare       float64
	operationsPerRequest float64
	// connectionShare is its part of Options.ConnectionCount.
	connectionShare float64
	run             *bench.Run
}

// sliceTraffic is the running load of the scenario "slice".
type sliceTraffic struct {
	*Session
	classes  []*trafficClass
	duration time.Duration
}

func (s *Session) listTrafficClasses(ctx context.Context, coldParcels *Load) ([]*trafficClass, error) {
	liveWorkload, err := bench.GetWorkload("depot-batches")
	if err != nil {
		return nil, err
	}
	liveWorkload.ParcelCount = max(liveWorkload.BulkSize, int(s.Options.Rate/2*transitSecondCount))
	liveParcels, err := s.NewLoad(ctx, liveWorkload, nil, nil)
	if err != nil {
		return nil, err
	}
	busyWorkload, err := bench.GetWorkload("busy-parcels")
	if err != nil {
		return nil, err
	}
	busyParcels, err := s.NewLoad(ctx, busyWorkload, nil, nil)
	if err != nil {
		return nil, err
	}
	singleMix := bench.Mix{bench.OperationScan: 49, bench.OperationRepeatScan: 1, bench.OperationState: 48, bench.OperationLateState: 2}
	groupMix, readMix := bench.Mix{bench.OperationGroup: 1}, bench.Mix{bench.OperationGet: 3, bench.OperationHistory: 2}
	return []*trafficClass{
		{name: "singles", keySpace: liveParcels, mix: singleMix, operationShare: 0.2, operationsPerRequest: 1, connectionShare: 0.25},
		{name: "groups", keySpace: liveParcels, mix: groupMix, operationShare: 0.28, operationsPerRequest: 2, connectionShare: 0.2},
		{name: "busy_groups", keySpace: busyParcels, mix: groupMix, operationShare: 0.02, operationsPerRequest: 2, connectionShare: 0.04},
		{
			name: "batches", keySpace: liveParcels, mix: liveWorkload.Mix,
			operationShare: 0.5, operationsPerRequest: 2 * float64(liveWorkload.BulkSize), connectionShare: 0.1,
		},
		{name: "reads", keySpace: liveParcels, mix: readMix, operationShare: 0.89 * readsPerWrite, operationsPerRequest: 1, connectionShare: 0.3},
		{
			name: "busy_reads", keySpace: busyParcels, mix: bench.Mix{bench.OperationGet: 3, bench.OperationPage: 2},
			operationShare: 0.01 * readsPerWrite, operationsPerRequest: 1, connectionShare: 0.03,
		},
		{name: "cold_reads", keySpace: coldParcels, mix: readMix, operationShare: 0.1 * readsPerWrite, operationsPerRequest: 1, connectionShare: 0.08},
	}, nil
}

// startSliceTraffic starts every class for duration, and returns after the warm-up.
func (s *Session) startSliceTraffic(ctx context.Context, coldParcels *Load, duration time.Duration) (*sliceTraffic, error) {
	classes, err := s.listTrafficClasses(ctx, coldParcels)
	if err != nil {
		return nil, err
	}
	startTime := time.Now().Add(connectDuration + time.Duration(s.Options.ConnectionCount)*time.Millisecond)
	for index, class := range classes {
		load := s.Options.buildMainLoad()
		load.Mix, load.StartTime, load.Duration, load.OnSecond = class.mix, startTime, duration, nil
		load.Rate = s.Options.Rate * class.operationShare / class.operationsPerRequest
		load.ConnectionCount = max(1, int(float64(s.Options.ConnectionCount)*class.connectionShare))
		if index == 0 {
			load.MeasureCPU = bench.NewTotalCPUMeter(s.Cluster.GetCPUSeconds)
		}
		if class.run, err = class.keySpace.Start(ctx, load); err != nil {
			return nil, err
		}
		if index == 0 {
			s.MainRun = class.run
		} else {
			s.parallelRuns = append(s.parallelRuns, class.run)
		}
	}
	return &sliceTraffic{Session: s, classes: classes, duration: duration}, SleepFor(ctx, time.Until(s.MainRun.GetStartTime()))
}

// recordFigures waits until each class has sent or abandoned all of its requests, and prints the timeline.
func (t *sliceTraffic) recordFigures(faultTime, returnTime time.Time) error {
	for _, class := range t.classes {
		result := class.run.Wait()
		total := result.Sum(bench.AllSeries...)
		t.RecordDuration(class.name+"_p99_ms", total.GetPercentile(99))
		t.RecordDuration(class.name+"_worst_second_p99_ms", result.FindWorstP99(bench.AllSeries...))
		t.RecordDuration(class.name+"_longest_wait_ms", total.LongestWait)
		t.RecordMetric(class.name+"_completed_percent", 100*float64(total.OperationCount)/float64(total.OperationCount+total.AbandonedCount))
		bounds := []int{0, t.GetSecond(faultTime), t.GetSecond(returnTime), len(result.Seconds)}
		for index, phase := range []string{"healthy", "outage", "return"} {
			t.RecordDuration(class.name+"_"+phase+"_p99_ms", result.SumRange(bounds[index], bounds[index+1], bench.AllSeries...).GetPercentile(99))
		}
	}
	timeline, err := t.buildTimeline()
	if err != nil {
		return err
	}
	timeline.PrintTimeline(t.Options.Progress)
	t.RecordDuration("drain_ms", max(0, timeline.Duration-t.duration))
	return nil
}
