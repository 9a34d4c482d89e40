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
	limit := int64(factor) * b.TotalSize
	return b.usedSize.Load() > limit && int64(ownerSize) > limit/int64(4*ownerCount)
}
