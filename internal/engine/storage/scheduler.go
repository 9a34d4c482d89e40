package storage

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	maxConcurrentCompactions = 3
	// compactionRetryInterval follows a failed compaction, which Pebble would repeat at once.
	compactionRetryInterval = 2 * time.Second
)

// compactionScheduler implements pebble.CompactionScheduler, and is its own grant handle. Unlike
// Pebble's default it backs off after an error, and has no ticker that would wake an idle node.
type compactionScheduler struct {
	mutex sync.Mutex
	// database is nil unless it is registered.
	database     pebble.DBForCompaction
	runningCount int
	isSuspended  bool
	granters     sync.WaitGroup
}

// GetBackgroundCount returns the number of running compactions, merges and range scans.
func (s *Store) GetBackgroundCount() int {
	s.compactions.mutex.Lock()
	defer s.compactions.mutex.Unlock()
	return s.compactions.runningCount + int(s.scanCount.Load()+s.merges.runningCount.Load())
}

func (c *compactionScheduler) Register(_ int, database pebble.DBForCompaction) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.database = database
}

func (c *compactionScheduler) Unregister() {
	c.Register(0, nil)
	c.granters.Wait()
}

func (c *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reserveSlot(), c
}

func (c *compactionScheduler) reserveSlot() bool {
	if c.database == nil || c.isSuspended || c.runningCount >= maxConcurrentCompactions {
		return false
	}
	c.runningCount++
	return true
}

// grantSlots starts waiting compactions. It is entered with the mutex locked, and unlocks it.
func (c *compactionScheduler) grantSlots() {
	defer c.mutex.Unlock()
	for c.reserveSlot() {
		database := c.database
		c.granters.Add(1)
		c.mutex.Unlock()
		isStarted := database.Schedule(c)
		c.granters.Done()
		c.mutex.Lock()
		if !isStarted {
			c.runningCount--
			return
		}
	}
}

// suspendCompactions reports whether it started a new retry interval.
func (c *compactionScheduler) suspendCompactions() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isSuspended {
		return false
	}
	c.isSuspended = true
	time.AfterFunc(compactionRetryInterval, c.resumeCompactions)
	return true
}

func (c *compactionScheduler) resumeCompactions() {
	c.mutex.Lock()
	c.isSuspended = false
	c.grantSlots()
}

func (c *compactionScheduler) Done() {
	c.mutex.Lock()
	c.runningCount--
	c.grantSlots()
}

func (*compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
