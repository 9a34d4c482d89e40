package bench

import (
	"sync"
	"time"
)

// idleClients hands each scheduled request to a client that has none.
type idleClients struct {
	// isPool selects the client that was used last. Otherwise requests rotate over all idle clients.
	isPool bool

	mutex   sync.Mutex
	changed sync.Cond
	// inboxes has one channel per idle client, in the order in which they became idle.
	inboxes []chan<- time.Time
}

func newIdleClients(isPool bool) *idleClients {
	c := &idleClients{isPool: isPool}
	c.changed.L = &c.mutex
	return c
}

func (c *idleClients) addInbox(inbox chan<- time.Time) {
	c.mutex.Lock()
	c.inboxes = append(c.inboxes, inbox)
	c.mutex.Unlock()
	c.changed.Signal()
}

// takeInbox blocks while all clients are busy.
func (c *idleClients) takeInbox() (inbox chan<- time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.inboxes) == 0 {
		c.changed.Wait()
	}
	if lastIndex := len(c.inboxes) - 1; c.isPool {
		inbox, c.inboxes = c.inboxes[lastIndex], c.inboxes[:lastIndex]
	} else {
		inbox, c.inboxes = c.inboxes[0], c.inboxes[1:]
	}
	return inbox
}
