package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/transport"
)

// searchWarningDelay is how long a search may fail before its errors are logged.
const searchWarningDelay = 3 * time.Second

// maxRetryDelay bounds the random delay after an attempt that timed out.
const maxRetryDelay = 2 * time.Second

// search holds a connection to every controller until one of them greets as the leader. Each address
// has its own goroutine, so a silent one delays no other.
type search struct {
	ctx       context.Context
	cancel    context.CancelFunc
	client    *Client
	results   chan searchResult
	startTime time.Time
	// addresses is the set of addresses that have a goroutine.
	addresses sync.Map
	// mismatchBudget is how many more addresses may belong to another cluster or wire version. A
	// minority can be addresses that were reused.
	mismatchBudget atomic.Int64
}

type searchResult struct {
	conn     *transport.Conn
	greeting *wire.LeaderGreeting
	// err is set if the node can never join.
	err error
}

func (c *Client) startSearch() *search {
	s := &search{client: c, results: make(chan searchResult), startTime: time.Now()}
	s.ctx, s.cancel = context.WithCancel(c.ctx)
	addresses := *c.addresses.Load()
	s.mismatchBudget.Store(int64(len(addresses) / 2))
	s.addAddresses(addresses)
	return s
}

func (c *Client) stopSearch() {
	if c.search != nil {
		c.search.cancel()
		c.search = nil
	}
}

func (s *search) addAddresses(addresses []string) {
	for _, address := range addresses {
		if _, isPresent := s.addresses.LoadOrStore(address, true); !isPresent {
			go s.probeAddress(address)
		}
	}
}

func (s *search) probeAddress(address string) {
	hasWarned, isMismatchCounted := false, false
	for s.ctx.Err() == nil {
		startTime := time.Now()
		result, err := s.waitForGreeting(address)
		if err == nil {
			s.sendResult(result)
			return
		}
		if !isMismatchCounted && (errors.Is(err, transport.ErrClusterMismatch) || errors.Is(err, transport.ErrUnsupportedVersion)) {
			isMismatchCounted = true
			if s.mismatchBudget.Add(-1) < 0 {
				s.sendResult(searchResult{err: fmt.Errorf("controller at %s: %w", address, err)})
				return
			}
		}
		if !hasWarned && s.ctx.Err() == nil && time.Since(s.startTime) > searchWarningDelay {
			hasWarned = true
			s.client.options.Logger.Warn("no control-plane leader at this address; `syncset status` says why", "address", address, "error", err)
		}
		select {
		case <-s.ctx.Done():
		case <-time.After(computeRetryDelay(time.Since(startTime), time.Since(s.startTime))):
		}
	}
}

// computeRetryDelay spreads out the attempts of a long search. A failed handshake has cost the controller
// CPU time, so a thousand nodes that retry at once keep it too busy to finish any or to stay the leader.
// An attempt that was refused at once has cost nothing.
func computeRetryDelay(attemptDuration, searchDuration time.Duration) time.Duration {
	if attemptDuration < retryInterval {
		return retryInterval - attemptDuration
	}
	return rand.N(min(searchDuration/2, maxRetryDelay))
}

func (s *search) sendResult(result searchResult) {
	select {
	case s.results <- result:
	case <-s.ctx.Done():
		if result.conn != nil {
			result.conn.Close()
		}
	}
}

func (s *search) waitForGreeting(address string) (searchResult, error) {
	conn, err := s.client.options.Endpoint.Dial(s.ctx, address, transport.ServiceControl)
	if err != nil {
		return searchResult{}, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, wire.LeaderWaitTimeout+silenceTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	greeting := &wire.LeaderGreeting{}
	for err == nil && greeting.Name == "" {
		if err = conn.ReadMessage(greeting); err == nil {
			s.addAddresses(greeting.Referrals)
		}
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return searchResult{}, err
	}
	return searchResult{conn: conn, greeting: greeting}, nil
}
