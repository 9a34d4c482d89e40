package bench

import (
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/testutil"
)

func TestOpenLoopLatencyIncludesTheWaitForAConnection(t *testing.T) {
	const stall = 600 * time.Millisecond
	generator, store := createTestGenerator(t, createTestWorkload(), 1)
	var stallOnce sync.Once
	store.intercept = func(_ int, request *Request) error {
		stallOnce.Do(func() { time.Sleep(stall) })
		store.applyRequest(request)
		return nil
	}
	result, err := generator.Execute(t.Context(), Load{Mix: Mix{OperationScan: 1}, Rate: 2000, ConnectionCount: 1, Duration: stall / 2})
	requireNoError(t, err)
	// One request was slow, but all were scheduled in the first half of the stall.
	total := result.Sum(AllSeries...)
	if total.OperationCount < 500 || total.OperationCount > 700 || total.GetPercentile(50) < stall/2 {
		t.Errorf("%d operations with p50 %s, expected about 600 with at least %s", total.OperationCount, total.GetPercentile(50), stall/2)
	}
}

func TestClientsOfAFailedNodeAreSeparatedAndReturn(t *testing.T) {
	generator, store := createTestGenerator(t, createTestWorkload(), 1)
	var requestCounts [3]atomic.Int64
	store.intercept = func(endpointIndex int, request *Request) error {
		store.applyRequest(request)
		requestCounts[endpointIndex].Add(1)
		return store.Probe(endpointIndex, time.Time{})
	}
	waitForRequests := func(endpointIndex int) {
		for target := requestCounts[endpointIndex].Load() + 100; requestCounts[endpointIndex].Load() < target; {
			time.Sleep(time.Millisecond)
		}
	}
	run, err := generator.Start(t.Context(), Load{Rate: 5000, ConnectionCount: 6, Duration: time.Hour, Classify: func([]byte) string { return "single" }})
	requireNoError(t, err)
	store.isDown[1].Store(true)
	for !run.endpoints.endpoints[1].isDown.Load() {
		time.Sleep(time.Millisecond)
	}
	waitForRequests(0)
	store.isDown[1].Store(false)
	waitForRequests(1)
	result := run.Stop()
	requireNoError(t, generator.ReadBack(t.Context(), result))
	requireNoError(t, result.CheckCorrectness())
	summary := result.Summarize()
	if summary.ErrorCount != 0 || summary.AbandonedCount != 0 || summary.FailedNodeClients == nil || summary.FailedNodeClients.ErrorCount == 0 {
		t.Errorf("summary is %+v, expected errors only for clients of the failed node", summary)
	}
	if count := result.Sum(SeriesGroupPrefix + "single").OperationCount; count == 0 || count >= summary.OperationCount {
		t.Errorf("the group has %d of %d operations, expected all but the batches", count, summary.OperationCount)
	}
}

func TestCPUTimeIsNotReportedAcrossARestart(t *testing.T) {
	start := map[string]float64{"a": 10, "b": 20}
	measureSince := func(end map[string]float64) (float64, error) {
		return measureCPUSince(t.Context(), func(context.Context) (map[string]float64, error) { return end, nil }, start)
	}
	if seconds, err := measureSince(map[string]float64{"a": 11, "b": 22}); seconds != 3 || err != nil {
		t.Errorf("result is %g, %v, expected 3", seconds, err)
	}
	for _, end := range []map[string]float64{{"a": 11, "b": 2}, {"a": 11}, {"a": 11, "b": 22, "c": 5}} {
		if _, err := measureSince(end); err == nil {
			t.Errorf("end %v gave no error", end)
		}
	}
}

// A generator that spares a slow node, or paces the return to it, would make every fault scenario easier.
func TestAllClientsLeaveAfterAProbeTimeoutAndReturnAtOnce(t *testing.T) {
	const clientCount = 12
	generator, store := createTestGenerator(t, createTestWorkload(), 1)
	clients := generator.createClients(t.Context(), clientCount, DefaultRetryPolicy, generator.createChecker())
	endpoints, home := clients[0].endpoints, clients[0].home
	clients = slices.DeleteFunc(clients, func(client *loadClient) bool { return client.home != home })
	sendRequest := func(client *loadClient) {
		request := new(Request)
		generator.writeTracker.buildRequest(request, OperationScan, client.random)
		client.executeRequest(t.Context(), request, time.Now())
	}
	var hasRecovered atomic.Bool
	answerDuringProbe := sync.OnceFunc(func() { sendRequest(clients[0]) })
	endpoints.driver = probedDriver{store, func() error {
		if hasRecovered.Load() {
			return nil
		}
		answerDuringProbe()
		return os.ErrDeadlineExceeded
	}}
	<-endpoints.reportFailure(home).decided
	for _, client := range clients {
		if sendRequest(client); client.target == home {
			t.Fatalf("a client uses endpoint %d after its probe timed out, expected another", home.index)
		}
	}

	var homeRequestCount atomic.Int64
	release := make(chan struct{})
	store.intercept = func(endpointIndex int, request *Request) error {
		if endpointIndex == home.index {
			homeRequestCount.Add(1)
		}
		<-release
		store.applyRequest(request)
		return nil
	}
	hasRecovered.Store(true)
	testutil.WaitUntil(t, "the probe succeeds", func() bool { return !home.isDown.Load() })
	var group sync.WaitGroup
	defer group.Wait()
	defer close(release)
	for _, client := range clients {
		group.Go(func() { sendRequest(client) })
	}
	testutil.WaitUntil(t, "every client has a request in flight to its home", func() bool { return homeRequestCount.Load() == int64(len(clients)) })
}

type probedDriver struct {
	Driver
	probe func() error
}

func (d probedDriver) Probe(int, time.Time) error { return d.probe() }

func TestRoutingClientsSendToTheSelectedEndpoint(t *testing.T) {
	generator, store := createTestGenerator(t, createTestWorkload(), 1)
	findEndpoint := func(routingKey []byte) (int, bool) { return int(routingKey[len(routingKey)-1]) % 3, true }
	store.intercept = func(endpointIndex int, request *Request) error {
		if expectedIndex, _ := findEndpoint(request.getRoutingKey()); endpointIndex != expectedIndex {
			t.Errorf("%s went to endpoint %d, expected %d", request.Items[0].ID, endpointIndex, expectedIndex)
		}
		store.applyRequest(request)
		return nil
	}
	result, err := generator.Execute(t.Context(), Load{Mix: Mix{OperationScan: 1, OperationState: 1, OperationHistory: 1},
		ConnectionCount: 12, Duration: time.Hour, RequestLimit: 1000, FindEndpoint: findEndpoint})
	requireNoError(t, err)
	requireNoError(t, result.CheckCorrectness())
}

func TestPoolReusesTheLastClientAndOthersRotate(t *testing.T) {
	for isPool, expected := range map[bool][]int{true: {2, 2, 2, 2}, false: {0, 1, 2, 0}} {
		idle := newIdleClients(isPool)
		inboxes := []chan<- time.Time{make(chan time.Time), make(chan time.Time), make(chan time.Time)}
		for _, inbox := range inboxes {
			idle.addInbox(inbox)
		}
		var indices []int
		for range expected {
			inbox := idle.takeInbox()
			indices = append(indices, slices.Index(inboxes, inbox))
			idle.addInbox(inbox)
		}
		if !slices.Equal(indices, expected) {
			t.Errorf("isPool=%t: requests went to clients %v, expected %v", isPool, indices, expected)
		}
	}
}
