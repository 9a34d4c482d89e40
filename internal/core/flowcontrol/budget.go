package flowcontrol

import "sync/atomic"

// smallOwnerSize is the most that an owner may hold while less than an eighth of a budget is free.
const smallOwnerSize = 64 << 10

// Budget counts the bytes that requests hold. Owners that hold much are refused first, so neither large
// requests nor stalled shards can starve single writes. It is safe for concurrent use.
//
// A node gives one part of its memory budget to its clients' requests, and another to the writes of its
// primaries. With a single part, the clients of all nodes could take the memory that their writes need.
type Budget struct {
	TotalSize int64
	usedSize  atomic.Int64
}

// GetLimit returns the usage up to which an owner may grow to ownerSize.
func (b *Budget) GetLimit(ownerSize int64) int64 {
	if ownerSize <= smallOwnerSize {
		return b.TotalSize
	}
	return b.TotalSize - b.TotalSize/8
}

// Reserve adds size to the usage unless that would exceed limit.
func (b *Budget) Reserve(size, limit int64) (isReserved bool) {
	if isReserved = b.usedSize.Add(size) <= limit; !isReserved {
		b.usedSize.Add(-size)
	}
	return isReserved
}

// Charge adds size, which may be negative, to the usage without a limit.
func (b *Budget) Charge(size int64) {
	b.usedSize.Add(size)
}

// IsShareExceeded reports whether factor times the budget is used, and one of ownerCount owners holds over
// a quarter of its equal share of that. It suits owners whose single requests can be larger than the budget.
func (b *Budget) IsShareExceeded(ownerSize, ownerCount, factor int) bool {
	return isShareExceeded(b.usedSize.Load(), int64(factor)*b.TotalSize, ownerSize, ownerCount)
}

// ChargeShare is Charge, and also returns IsShareExceeded with a factor of 1 for the usage before it. Concurrent
// callers cannot all pass, as they could with a separate check.
func (b *Budget) ChargeShare(size int64, ownerSize, ownerCount int) (wasExceeded bool) {
	return isShareExceeded(b.usedSize.Add(size)-size, b.TotalSize, ownerSize, ownerCount)
}

func isShareExceeded(usedSize, limit int64, ownerSize, ownerCount int) bool {
	return usedSize > limit && int64(ownerSize) > limit/int64(4*ownerCount)
}
