package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
)

func TestRefusalTimeoutRestartsAfterAnOutageOrElection(t *testing.T) {
	for name, interrupt := range map[string]func(*wire.LeaderGreeting){
		"outage":   func(*wire.LeaderGreeting) { time.Sleep(refusalTimeout) },
		"election": func(greeting *wire.LeaderGreeting) { greeting.Term++ },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{current: &session{greeting: &wire.LeaderGreeting{Term: 1}}}
			refusal := &wire.Welcome{Refusal: "the node is running", IsRefusalTemporary: true}
			requireRetries := func() {
				for start := time.Now(); time.Since(start) < refusalTimeout; time.Sleep(retryInterval) {
					if err := c.handleWelcome(refusal); !errors.Is(err, errReconnect) {
						t.Fatalf("%s: handleWelcome returned %v after %v, expected errReconnect", name, err, time.Since(start))
					}
				}
			}
			requireRetries()
			interrupt(c.current.greeting)
			requireRetries()
			if err := c.handleWelcome(refusal); err == nil || errors.Is(err, errReconnect) {
				t.Fatalf("%s: handleWelcome returned %v after refusalTimeout, expected a permanent error", name, err)
			}
		})
	}
}

func TestOnlyARecentSuspicionAnnouncesTheNeedForALeader(t *testing.T) {
	e, now := &evidence{needsLeader: make(chan struct{}, 1)}, time.Now()
	for index, step := range []struct {
		delay         time.Duration
		suspect       protocol.NodeID
		expectsSignal bool
	}{
		{0, 1, true},
		{maxSuspicionAge / 2, 1, true},
		{maxSuspicionAge / 2, 1, false},
		{maxSuspicionAge / 2, 1, false},
		{0, 2, true},
		{maxSuspicionAge, 1, true},
	} {
		now = now.Add(step.delay)
		e.recordSuspicions(now, []*protocol.Suspicion{{NodeId: step.suspect}})
		hasSignal := len(e.needsLeader) > 0
		if hasSignal != step.expectsSignal {
			t.Fatalf("step %d: hasSignal=%t, expected %t", index, hasSignal, step.expectsSignal)
		} else if hasSignal {
			<-e.needsLeader
		}
	}
}
