package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"syncset/internal/timeutil"
)

const (
	minBackoff = 5 * time.Millisecond
	maxBackoff = 200 * time.Millisecond
)

// requestPool keeps memory proportional to the requests in flight, not to the connections.
var requestPool = sync.Pool{New: func() any { return new(Request) }}

// RetryPolicy says how long a client retries a request.
type RetryPolicy struct {
	// RequestTimeout bounds one attempt. After it the client tries another node.
	RequestTimeout time.Duration
	// OperationTimeout is the time, from the scheduled start, after which no attempt begins.
	OperationTimeout time.Duration
	// DropsOverloaded makes a client give up at the first 429 instead of retrying.
	DropsOverloaded bool
}

// DefaultRetryPolicy outlasts any failover.
var DefaultRetryPolicy = RetryPolicy{RequestTimeout: 5 * time.Second, OperationTimeout: time.Minute}

// loadClient is one connection's state. It uses its home node whenever that is available.
type loadClient struct {
	policy    RetryPolicy
	endpoints *endpointSet
	checker   *checker
	random    *rand.Rand
	home      *endpoint
	// findEndpoint is Load.FindEndpoint.
	findEndpoint func(routingKey []byte) (endpointIndex int, isFound bool)

	target  *endpoint
	session endpointSession // zero or connected to target
}

// execution summarizes all attempts of one request.
type execution struct {
	completedCount, abandonedCount int
	// errors has one class per failed attempt. lastError describes the last.
	errors    []string
	lastError string
	// isNodeFailed says that the caller had declared the first attempt's node failed.
	isNodeFailed bool
	// probe is set if the first attempt ended with a connection failure or a timeout.
	probe   *probeResult
	endTime time.Time
}

func (c *loadClient) closeSession() {
	if c.session.Session != nil {
		c.session.Close()
		c.session = endpointSession{}
	}
}

// setTarget leaves the client with a current session of target, or with none.
func (c *loadClient) setTarget(target *endpoint) {
	if c.findEndpoint != nil && target != c.target {
		if c.session.Session != nil {
			c.target.putIdleSession(c.session)
		}
		c.target, c.session = target, target.takeIdleSession()
	}
	if target != c.target || target.recoveryCount.Load() != c.session.recoveryCount {
		c.closeSession()
		c.target = target
	}
}

// getPreferredEndpoint returns the node of the request's primary if the client routes, and else home.
func (c *loadClient) getPreferredEndpoint(request *Request) *endpoint {
	if c.findEndpoint == nil {
		return c.home
	}
	if routingKey := request.getRoutingKey(); routingKey != nil {
		if index, isFound := c.findEndpoint(routingKey); isFound {
			return c.endpoints.endpoints[index]
		}
	}
	return c.home
}

func (c *loadClient) selectOtherTarget() {
	offset := 1 + c.random.IntN(max(1, len(c.endpoints.endpoints)-1))
	c.setTarget(c.endpoints.findAvailable(c.target.index + offset))
}

func (c *loadClient) openSession(deadline time.Time) (err error) {
	if c.session.Session == nil {
		c.session.recoveryCount = c.target.recoveryCount.Load()
		c.session.Session, err = c.endpoints.driver.Connect(c.target.index, deadline)
	}
	return err
}

// executeRequest retries request until every item has a final outcome, which it checks, or until the policy
// or ctx ends it.
func (c *loadClient) executeRequest(ctx context.Context, request *Request, scheduledTime time.Time) (result execution) {
	switch preferred := c.getPreferredEndpoint(request); {
	case !preferred.isDown.Load():
		c.setTarget(preferred)
	case c.target.isDown.Load():
		c.selectOtherTarget()
	}
	firstTarget, firstEpoch := c.target, c.target.faultEpoch.Load()
	for backoff := minBackoff; ctx.Err() == nil; {
		result.endTime = time.Now()
		if result.endTime.Sub(scheduledTime) > c.policy.OperationTimeout {
			break
		}
		errorClass := c.sendAttempt(request, &result)
		if len(request.Items) == 0 {
			break
		}
		result.errors = append(result.errors, errorClass)
		if errorClass == OutcomeOverloaded.String() && c.policy.DropsOverloaded {
			break
		}
		if errorClass != OutcomeOverloaded.String() {
			c.selectOtherTarget()
		}
		if errorClass == OutcomeOverloaded.String() || len(result.errors) > 1 {
			timeutil.SleepFor(ctx, backoff/2+time.Duration(c.random.Int64N(int64(backoff/2))))
			backoff = min(2*backoff, maxBackoff)
		}
	}
	for index := range request.Items {
		c.checker.abandonItem(request, &request.Items[index])
	}
	result.abandonedCount = len(request.Items)
	result.isNodeFailed = firstEpoch%2 == 1 || firstTarget.faultEpoch.Load() != firstEpoch
	return result
}

// sendAttempt checks and removes the items that get a final outcome. It returns the error class of
// those that remain.
func (c *loadClient) sendAttempt(request *Request, result *execution) (errorClass string) {
	deadline := result.endTime.Add(c.policy.RequestTimeout)
	request.Hits = request.Hits[:0]
	err := c.openSession(deadline)
	wasSent := err == nil
	if wasSent {
		err = c.session.Execute(request, deadline)
	}
	result.endTime = time.Now()
	if err != nil {
		c.closeSession()
		if probe := c.endpoints.reportFailure(c.target); len(result.errors) == 0 {
			result.probe = probe
		}
		for index := 0; wasSent && index < len(request.Items); index++ {
			request.Items[index].expectation.hadUnknownOutcome = true
		}
		result.lastError = err.Error()
		if result.endTime.Before(deadline) {
			return "connection"
		}
		return "timeout"
	}
	remaining := request.Items[:0]
	for index := range request.Items {
		item := &request.Items[index]
		if item.Outcome < OutcomeOverloaded {
			c.checker.checkItem(request, item)
			result.completedCount++
			continue
		}
		if len(remaining) == 0 {
			errorClass, result.lastError = item.Outcome.String(), fmt.Sprintf("%s: %.300q", item.ID, item.ResultSource)
		}
		item.expectation.hadUnknownOutcome = item.expectation.hadUnknownOutcome || item.Outcome == OutcomeUnknown
		remaining = append(remaining, *item)
	}
	request.Items = remaining
	return errorClass
}
