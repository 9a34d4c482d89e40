package client

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/transport"
)

const (
	// searchWarningDelay is how long a search may fail before its errors are logged.
	searchWarningDelay = 3 * time.Second
	// expectedSearchDuration covers the search after a pause of the node, and most that overlap an election.
	expectedSearchDuration = 400 * time.Millisecond
)

var (
	errSilent    = errors.New("controller does not answer")
	errNotLeader = errors.New("controller has not answered as the leader")
)

// ExpectsStates reports whether a leader sends the node its states, or probably will within milliseconds.
// Its deltas cost far less than a whole state from another node. See journal/state-distribution.md.
func (c *Client) ExpectsStates() bool {
	startTime := c.searchStartTime.Load()
	return startTime == nil || time.Since(*startTime) < expectedSearchDuration
}

func (c *Client) isSearching() bool {
	return c.searchStartTime.Load() != nil
}

// searchForLeader asks every controller whether it leads. One that wins an election later says so by
// itself, so the repetitions serve only to detect broken connections.
func (c *Client) searchForLeader() {
	isFirstRound := c.searchStartTime.CompareAndSwap(nil, new(time.Now()))
	c.hasWarned = c.hasWarned && !isFirstRound
	if c.current != nil && time.Since(c.lastFrameTime) >= stalledTimeout {
		c.current.connection.detachConnection(errSilent)
	}
	for _, d := range c.dialers {
		switch idle := d.connection; {
		case idle == nil && isFirstRound:
			channels.SendSignal(d.wakeup)
		case idle == nil || idle.hasSession:
		case idle.queryTime.IsZero():
			idle.sendLeaderQuery(c.options.Node.Name, c.voterReport.Load())
		case time.Since(idle.queryTime) >= silenceTimeout:
			idle.dropConnection(errSilent)
		}
	}
	if !c.hasWarned && time.Since(*c.searchStartTime.Load()) > searchWarningDelay {
		c.hasWarned = true
		for address, d := range c.dialers {
			c.options.Logger.Warn("no control-plane leader at this address; `syncset status` says why", "address", address, "error", cmp.Or(d.lastError, errNotLeader))
		}
	}
	c.searchTimer.Reset(silenceTimeout)
}

func (c *Client) handleGreeting(from *connection, greeting *wire.LeaderGreeting) {
	from.queryTime = time.Time{}
	isNewerLeader := c.current != nil && greeting.Term > c.current.greeting.Term
	if !c.isSearching() && !isNewerLeader || from.hasSession || from.ctx.Err() != nil {
		return
	}
	if greeting.CollectionId != 0 && c.options.StopServing != nil {
		c.sendRecoveryReport(from, greeting.CollectionId)
	}
	c.startDialers(greeting.Referrals)
	isCurrentLeader := c.current != nil && c.current.greeting.Term == greeting.Term
	if greeting.Name != "" && (!isCurrentLeader || time.Since(c.lastFrameTime) >= stalledTimeout) {
		c.switchSession(from, greeting)
	}
}

// handleDialError returns an error if the node has no leader, and most addresses belong to another
// cluster or wire version. A minority can be addresses that were reused.
func (c *Client) handleDialError(failed *dialer, err error) error {
	failed.lastError = err
	if !c.isSearching() || !isMismatch(err) {
		return nil
	}
	mismatchCount := 0
	for _, d := range c.dialers {
		if isMismatch(d.lastError) {
			mismatchCount++
		}
	}
	if mismatchCount > len(c.dialers)/2 {
		if errors.Is(err, transport.ErrClusterMismatch) {
			err = fmt.Errorf("%w; check --controllers, or if this cluster's controllers have lost their disks, see `syncset recover-cluster --help`", err)
		}
		return fmt.Errorf("controller at %s: %w", failed.address, err)
	}
	return nil
}

func isMismatch(err error) bool {
	return errors.Is(err, transport.ErrClusterMismatch) || errors.Is(err, transport.ErrUnsupportedVersion)
}
