package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/timeutil"
	"syncset/internal/tools/client"
)

const (
	loadRequestTimeout = 2 * time.Second
	// Each client of a loadClients takes 1/loadRateDivisor of Options.Rate.
	loadRateDivisor = 40
)

// errUnanswered is a request whose outcome is unknown, or that was refused because of a fault.
var errUnanswered = errors.New("no definite response")

// loadClients runs the clients of an additional load. Each ends at its first violation.
type loadClients struct {
	client   *client.Client
	interval time.Duration
	ctx      context.Context
	cancel   context.CancelFunc
	clients  sync.WaitGroup
	// violations has space for an error of each client.
	violations chan error
}

// newLoadClients creates an index. extraSettings are JSON members, each after a comma.
func newLoadClients(ctx context.Context, r *runner, indexName, extraSettings string) (*loadClients, error) {
	const maxClientCount = 16
	clusterClient, err := r.cluster.GetClient(r.cluster.GetNodes()...)
	if err != nil {
		return nil, err
	}
	body := fmt.Appendf(nil, `{"settings":{"number_of_shards":%d,"number_of_replicas":%d%s}}`, r.options.ShardCount, replicaCount, extraSettings)
	response, err := clusterClient.Send(ctx, http.MethodPut, "/"+indexName, body)
	if err != nil {
		return nil, err
	}
	l := &loadClients{client: clusterClient, interval: loadRateDivisor * time.Second / time.Duration(r.options.Rate), violations: make(chan error, maxClientCount)}
	l.ctx, l.cancel = context.WithCancel(context.WithoutCancel(ctx))
	return l, response.CheckStatus()
}

// repeatStep starts a client.
func (l *loadClients) repeatStep(step func(context.Context) error) {
	l.clients.Go(func() {
		for timeutil.SleepFor(l.ctx, rand.N(2*l.interval)) {
			if err := step(l.ctx); err != nil && !errors.Is(err, errUnanswered) {
				l.violations <- err
				return
			}
		}
	})
}

func (l *loadClients) stopClients() (err error) {
	l.cancel()
	l.clients.Wait()
	for range len(l.violations) {
		err = errors.Join(err, <-l.violations)
	}
	return err
}

// sendOnce posts body to a random node. It returns errUnanswered unless the response and all of its items are definite.
func (l *loadClients) sendOnce(ctx context.Context, path, body string) (gjson.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, loadRequestTimeout)
	defer cancel()
	response, err := l.client.SelectEndpoint(rand.IntN(len(l.client.GetEndpoints()))).Send(ctx, http.MethodPost, path, []byte(body))
	isTransient := func(status int) bool {
		return status == http.StatusTooManyRequests || status >= http.StatusInternalServerError
	}
	if err != nil || isTransient(response.StatusCode) {
		return gjson.Result{}, errUnanswered
	}
	parsed := gjson.ParseBytes(response.Body)
	for _, status := range parsed.Get("items.#.*.status").Array() {
		if isTransient(int(status.Int())) {
			return parsed, errUnanswered
		}
	}
	if parsed.Get("docs.#(error)").Exists() {
		return parsed, errUnanswered
	}
	if err := response.CheckStatus(); err != nil {
		return parsed, fmt.Errorf("POST %s: %w", path, err)
	}
	return parsed, nil
}

// sendUntilAnswered repeats an idempotent request. It returns errUnanswered only once ctx has ended.
func (l *loadClients) sendUntilAnswered(ctx context.Context, path, body string) (gjson.Result, error) {
	const retryDelay = 50 * time.Millisecond
	for {
		if response, err := l.sendOnce(ctx, path, body); !errors.Is(err, errUnanswered) || !timeutil.SleepFor(ctx, retryDelay) {
			return response, err
		}
	}
}
