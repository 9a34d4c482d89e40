package writebuffer

import (
	"cmp"
	"slices"

	"syncset/internal/core/protocol"
)

// SortAll returns the result of SelectAll in key order. The buffer remembers that order, so a reader that
// scans in pages sorts only the keys that were added since its previous page. It may run concurrently with Put.
func (r Records) SortAll() Records {
	var order []uint32
	if known := r.keyOrder.Load(); known != nil {
		order = *known
	}
	if len(order) < len(r.addresses) {
		order = r.extendKeyOrder(order)
		r.keyOrder.Store(&order)
	}
	sorted := make([]address, 0, len(r.addresses))
	for _, index := range order {
		if int(index) < len(r.addresses) { // A later selection may have extended the order.
			sorted = append(sorted, r.addresses[index])
		}
	}
	return Records{chunks: r.chunks, addresses: sorted}
}

// extendKeyOrder merges the remaining records into order, which sorts the first len(order) of them.
func (r Records) extendKeyOrder(order []uint32) []uint32 {
	added := Records{chunks: r.chunks, addresses: slices.Clone(r.addresses[len(order):])}
	indices := make(map[address]uint32, len(added.addresses))
	for i, at := range added.addresses {
		indices[at] = uint32(len(order) + i)
	}
	extended := make([]uint32, 0, len(r.addresses))
	for _, at := range added.SortAfter("").addresses {
		count, _ := slices.BinarySearchFunc(order, r.getKey(at), func(index uint32, key protocol.Key) int { return cmp.Compare(r.getKey(r.addresses[index]), key) })
		extended, order = append(append(extended, order[:count]...), indices[at]), order[count:]
	}
	return append(extended, order...)
}
