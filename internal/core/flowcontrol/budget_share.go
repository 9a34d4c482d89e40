package flowcontrol

// ReserveShare adds size to the usage, unless IsShareExceeded holds for an owner that grows from ownerSize by size.
// Both happen in one step, so concurrent owners cannot all take the last free space.
func (b *Budget) ReserveShare(size, ownerSize, ownerCount, factor int) (isReserved bool) {
	previous := Budget{TotalSize: b.TotalSize}
	previous.Charge(b.usedSize.Add(int64(size)) - int64(size))
	if isReserved = !previous.IsShareExceeded(ownerSize+size, ownerCount, factor); !isReserved {
		b.Charge(-int64(size))
	}
	return isReserved
}
