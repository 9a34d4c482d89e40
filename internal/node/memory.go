package node

import (
	"runtime/debug"
	"slices"

	"syncset/internal/core/protocol"
	"syncset/internal/engine"
)

const (
	// Shares of Options.MemoryBudget, in percent. The rest is for HTTP and the Go runtime.
	engineMemoryPercent  = 55
	pendingMemoryPercent = 6

	// executableSize allows for the resident pages of the executable.
	executableSize = 32 << 20
	// The runtime's limit is soft, so 1/overshootDivisor of the budget is left for exceeding it, and at
	// least minOvershootSize. That is several of the largest documents, which are allocated during one collection.
	overshootDivisor = 32
	minOvershootSize = 6 * protocol.MaxSourceSize
	// Below minGoMemoryLimit the garbage collector would run continuously under load.
	minGoMemoryLimit = 128 << 20
)

// GetGoMemoryLimit returns the part of MemoryBudget that the Go runtime manages.
func (o *Options) GetGoMemoryLimit() int64 {
	limit := o.MemoryBudget - executableSize - max(o.MemoryBudget/overshootDivisor, minOvershootSize)
	if info, isKnown := debug.ReadBuildInfo(); isKnown && o.DataDirectory != "" && slices.Contains(info.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"}) {
		limit -= engine.GetCacheSize(o.MemoryBudget * engineMemoryPercent / 100)
	}
	return max(limit, min(o.MemoryBudget, minGoMemoryLimit))
}

// GetBallastSize returns how much a node's heap may grow between two collections, beyond its live data. A small heap
// would be collected many times a second. It is zero for a gateway. See journal/stripes.md.
func (o *Options) GetBallastSize() int64 {
	const maxBallastSize, budgetDivisor = 128 << 20, 16
	if o.DataDirectory == "" {
		return 0
	}
	return min(o.MemoryBudget/budgetDivisor, maxBallastSize)
}
