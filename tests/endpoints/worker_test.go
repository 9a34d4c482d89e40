package endpoints

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/client"
	"syncset/tests/testcluster"
)

// Outcomes that several endpoints share. An outcome is a status, and the type of the error if there is one.
const (
	indexMissing    = "404 index_not_found_exception"
	resourceMissing = "404 resource_not_found_exception"
	invalidRequest  = "400 illegal_argument_exception"
	outcomeUnknown  = "500 write_outcome_unknown_exception"
)

// refreshRequestLine succeeds only after its process has confirmed its state with the control plane.
const refreshRequestLine = "GET /_cluster/settings"

// run is what all workers share.
type run struct {
	t        *testing.T
	cluster  *testcluster.Cluster
	coverage *coverage
	// nodes and processes are clients of the administrator. processes also has the gateway.
	nodes, processes []*client.Client
	startTime        time.Time
	lastToken        atomic.Int64
	// refreshTimes maps a process's port to the call time of a completed request that refreshed its state.
	refreshTimes sync.Map
}

func newRun(t *testing.T, cluster *testcluster.Cluster) *run {
	r := &run{t: t, cluster: cluster, coverage: newCoverage(), startTime: time.Now()}
	for _, node := range cluster.GetNodes() {
		r.nodes = append(r.nodes, cluster.RequireClient(node))
	}
	r.processes = append(slices.Clone(r.nodes), cluster.RequireClient(cluster.GetGateways()[0]))
	return r
}

// newToken returns a positive number that no other request of the run writes.
func (r *run) newToken() int64 {
	return r.lastToken.Add(1)
}

// worker is one sequential client.
type worker struct {
	*run
	random *rand.Rand
}

func (r *run) newWorker(stream uint64) *worker {
	return &worker{run: r, random: rand.New(rand.NewPCG(*seed, stream))}
}

type response struct {
	gjson.Result
	t      *testing.T
	header http.Header
	text   string
	// request describes the request, and outcome the response.
	request, outcome string
	// callTime and returnTime are relative to the start of the run.
	callTime, returnTime time.Duration
	// refreshTime precedes callTime. The process had every change that was acknowledged before it.
	refreshTime time.Duration
}

// send sends a request to a random node or to the gateway.
func (w *worker) send(requestLine, body string) response {
	return w.sendTo(drawElement(w.random, w.processes...), requestLine, body)
}

// sendToNode is for the changes that a gateway refuses.
func (w *worker) sendToNode(requestLine, body string) response {
	return w.sendTo(drawElement(w.random, w.nodes...), requestLine, body)
}

func (r *run) sendTo(target *client.Client, requestLine, body string) response {
	method, path, _ := strings.Cut(requestLine, " ")
	port := target.GetEndpoints()[0].URL.Port()
	refreshTime, _ := r.refreshTimes.LoadOrStore(port, time.Duration(0))
	result := response{t: r.t, request: fmt.Sprintf("port %s: %.120s %.150s", port, requestLine, strings.Join(strings.Fields(body), "")),
		refreshTime: refreshTime.(time.Duration), callTime: time.Since(r.startTime)}
	received, err := target.Send(r.t.Context(), method, path, []byte(body))
	if result.returnTime = time.Since(r.startTime); err != nil {
		result.outcome = err.Error()
		return result
	}
	result.header, result.text, result.Result = received.Header, string(received.Body), gjson.ParseBytes(received.Body)
	result.outcome = formatOutcome(int64(received.StatusCode), result.Result)
	r.coverage.recordResponse(method, path, result.outcome)
	if requestLine == refreshRequestLine && result.outcome == "200" {
		r.refreshTimes.Store(port, result.callTime)
	}
	return result
}

func formatOutcome(status int64, body gjson.Result) string {
	return strings.TrimSpace(fmt.Sprint(status, " ", body.Get("error.type").Str))
}

// selectItem returns the response with the outcome and contents of one _bulk item, if the request as a whole succeeded.
func (r response) selectItem(position int) response {
	if r.outcome == "200" {
		r.Result = r.Get(fmt.Sprintf("items.%d.*", position))
		r.outcome = formatOutcome(r.Get("status").Int(), r.Result)
	}
	return r
}

// extendBackward returns the response with the call time of an earlier request.
func (r response) extendBackward(first response) response {
	r.callTime = first.callTime
	return r
}

// allowStaleState applies to answers that use their process's own state if the control plane takes over 250 ms.
// That state is no older than the process's last refresh.
func (r response) allowStaleState() response {
	if r.returnTime-r.callTime >= 250*time.Millisecond {
		r.callTime = r.refreshTime
	}
	return r
}

// isRefused reports whether the response means "not applied, try again", which claims nothing.
func (r response) isRefused() bool {
	return strings.HasPrefix(r.outcome, "503") || strings.HasPrefix(r.outcome, "429")
}

// expectOutcome fails the test unless the request was refused or has one of outcomes. It reports whether it has the first.
func (r response) expectOutcome(outcomes ...string) bool {
	r.assertTrue(r.isRefused() || slices.Contains(outcomes, r.outcome), "one of the outcomes %q", outcomes)
	return r.outcome == outcomes[0]
}

func (r response) assertTrue(condition bool, expectation string, arguments ...any) {
	if !condition {
		r.t.Errorf("expected %s: %s", fmt.Sprintf(expectation, arguments...), r.describe())
	}
}

func (r response) describe() string {
	return fmt.Sprintf("[%v, %v] %s -> %s %.600s", r.callTime.Round(time.Microsecond), r.returnTime.Round(time.Microsecond), r.request, r.outcome, cmp.Or(r.Get("error.reason").Str, r.text))
}
