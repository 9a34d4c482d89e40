package bench

import (
	"context"
	"sync"
	"time"

	"syncset/internal/timeutil"
)

// publishDelay lets the requests that ended just before a second's end be recorded.
const publishDelay = 50 * time.Millisecond

// sample is one ended request.
type sample struct {
	execution
	scheduledTime time.Time
	sendDelay     time.Duration
	isWrite       bool
	group         string
}

// recorder builds a Result from samples.
type recorder struct {
	startTime time.Time
	// undecided counts the samples that wait for a probe of their node.
	undecided      sync.WaitGroup
	publishedCount int

	mutex  sync.Mutex
	result *Result
}

func newRecorder(startTime time.Time, result *Result) *recorder {
	result.Errors, result.ErrorExamples = make(map[string]uint64), make(map[string]string)
	return &recorder{startTime: startTime, result: result}
}

func (r *recorder) recordSample(s sample) {
	if s.probe == nil || s.isNodeFailed {
		r.addSample(&s)
		return
	}
	deferred := s
	r.undecided.Go(func() {
		<-deferred.probe.decided
		deferred.isNodeFailed = deferred.probe.isNodeFailed
		r.addSample(&deferred)
	})
}

func (r *recorder) addSample(s *sample) {
	seriesNames := SurvivingSeries
	if s.isNodeFailed {
		seriesNames = FailedNodeSeries
	}
	seriesName := seriesNames[1]
	if s.isWrite {
		seriesName = seriesNames[0]
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	second := r.result.getSecond(int(s.endTime.Sub(r.startTime) / time.Second))
	s.addTo(second.getSeries(seriesName))
	if s.group != "" && !s.isNodeFailed {
		s.addTo(second.getSeries(SeriesGroupPrefix + s.group))
	}
	r.result.SendDelays.recordLatency(s.sendDelay)
	if len(s.errors) > 0 && !s.isNodeFailed {
		for _, class := range s.errors {
			r.result.Errors[class]++
		}
		r.result.ErrorExamples[s.errors[len(s.errors)-1]] = s.lastError
	}
}

func (s *sample) addTo(statistics *Statistics) {
	latency := s.endTime.Sub(s.scheduledTime)
	statistics.OperationCount += uint64(s.completedCount)
	statistics.AbandonedCount += uint64(s.abandonedCount)
	statistics.ErrorCount += uint64(len(s.errors))
	statistics.LongestWait = max(statistics.LongestWait, latency)
	statistics.Latencies.recordLatency(latency)
}

func (r *recorder) addAnnotation(text string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.AddAnnotation(time.Since(r.startTime).Seconds(), text)
}

// publishSeconds passes each second to onSecond, which can be nil, until ctx ends.
func (r *recorder) publishSeconds(ctx context.Context, onSecond func(TimelinePoint)) {
	for timeutil.SleepFor(ctx, time.Until(r.startTime.Add(time.Duration(r.publishedCount+1)*time.Second+publishDelay))) {
		r.publishSecond(onSecond)
	}
}

func (r *recorder) publishSecond(onSecond func(TimelinePoint)) {
	r.mutex.Lock()
	second := r.result.getSecond(r.publishedCount)
	point := r.result.GetTimelinePoint(r.publishedCount)
	second.compressHistograms()
	r.mutex.Unlock()
	r.publishedCount++
	if onSecond != nil {
		onSecond(point)
	}
}

// finishRecording completes the result. No sample may arrive any more, and publishSeconds has returned.
func (r *recorder) finishRecording(elapsed time.Duration, onSecond func(TimelinePoint)) {
	r.undecided.Wait()
	r.result.Duration = elapsed
	r.result.foldLastSecond()
	for r.publishedCount < len(r.result.Seconds) {
		r.publishSecond(onSecond)
	}
}
