package scenario

import (
	"context"
	"time"

	"syncset/internal/tools/bench"
)

// connectDuration is the time that the clients of all classes get to connect before their common start.
const connectDuration = 3 * time.Second

// sliceTraffic is the running load of the scenario "slice".
type sliceTraffic struct {
	*Session
	// runs has one element for each of bench.ListTrafficClasses.
	runs     []*bench.Run
	duration time.Duration
}

// startSliceTraffic starts every class for duration, and returns after the warm-up.
func (s *Session) startSliceTraffic(ctx context.Context, coldParcels *Load, duration time.Duration) (*sliceTraffic, error) {
	keySpaces := map[bench.KeySpace]*Load{bench.KeySpaceCold: coldParcels}
	for name, workload := range bench.BuildTrafficWorkloads(s.Options.Rate) {
		keySpace, err := s.NewLoad(ctx, workload, nil, nil)
		if err != nil {
			return nil, err
		}
		keySpaces[name] = keySpace
	}
	total, traffic := s.Options.buildMainLoad(), &sliceTraffic{Session: s, duration: duration}
	total.StartTime = time.Now().Add(connectDuration + time.Duration(s.Options.ConnectionCount)*time.Millisecond)
	total.Duration, total.OnSecond = duration, nil
	for index, class := range bench.ListTrafficClasses() {
		load := class.DivideLoad(total)
		if index == 0 {
			load.MeasureCPU = bench.NewTotalCPUMeter(s.Cluster.GetCPUSeconds)
		}
		run, err := keySpaces[class.KeySpace].Start(ctx, load)
		if err != nil {
			return nil, err
		}
		traffic.runs = append(traffic.runs, run)
		s.MainRun, s.parallelRuns = traffic.runs[0], traffic.runs[1:]
	}
	return traffic, SleepFor(ctx, time.Until(s.MainRun.GetStartTime()))
}

// recordFigures waits until each class has sent or abandoned all of its requests, and prints the timeline.
func (t *sliceTraffic) recordFigures(faultTime, returnTime time.Time) error {
	for classIndex, class := range bench.ListTrafficClasses() {
		result := t.runs[classIndex].Wait()
		total := result.Sum(bench.AllSeries...)
		t.RecordDuration(class.Name+"_p99_ms", total.GetPercentile(99))
		t.RecordDuration(class.Name+"_worst_second_p99_ms", result.FindWorstP99(bench.AllSeries...))
		t.RecordDuration(class.Name+"_longest_wait_ms", total.LongestWait)
		t.RecordMetric(class.Name+"_completed_percent", 100*float64(total.OperationCount)/float64(total.OperationCount+total.AbandonedCount))
		bounds := []int{0, t.GetSecond(faultTime), t.GetSecond(returnTime), len(result.Seconds)}
		for index, phase := range []string{"healthy", "outage", "return"} {
			t.RecordDuration(class.Name+"_"+phase+"_p99_ms", result.SumRange(bounds[index], bounds[index+1], bench.AllSeries...).GetPercentile(99))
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
