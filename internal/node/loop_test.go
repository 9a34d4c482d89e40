package node

import (
	"runtime"
	"testing"
	"time"

	"syncset/internal/controller/client"
	"syncset/internal/core/dataplane"
)

// iterationTimeObserver sends the time of the first iteration, and ends its goroutine.
type iterationTimeObserver chan time.Time

func (o iterationTimeObserver) beginIteration(now time.Time, _ *dataplane.Inputs) {
	o <- now
	runtime.Goexit()
}

func (iterationTimeObserver) endIteration() {}

// With an earlier time, a state that arrived after a pause would redirect writes whose SendDeadline has passed.
func TestIterationTimeFollowsItsInputs(t *testing.T) {
	iterationTimes := make(iterationTimeObserver)
	loop := &eventLoop{environment: environment{inbox: newInbox(t.Context())}, control: &client.Client{}, observer: iterationTimes}
	loop.inbox.mutex.Lock()
	go loop.runIteration()
	time.Sleep(100 * time.Millisecond)
	inputTime := time.Now()
	loop.inbox.mutex.Unlock()
	if iterationTime := <-iterationTimes; iterationTime.Before(inputTime) {
		t.Errorf("iterationTime is %v before inputTime", inputTime.Sub(iterationTime))
	}
}
