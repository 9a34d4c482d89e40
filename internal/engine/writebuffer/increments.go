package writebuffer

import "syncset/internal/core/protocol"

// FindIndex returns the index of key in every result of SelectAll that has it, or -1.
func (b *Buffer) FindIndex(key protocol.Key) int {
	if len(b.addresses) == 0 {
		return -1
	}
	return int(b.findKeySlot(key, computeHash(key)).keyNumber) - 1
}

// VisitChanges visits the records of a result of SelectAll that an earlier result of the same buffer lacks.
func (r Records) VisitChanges(earlier Records, visit func(key protocol.Key, value []byte) bool) {
	for i, at := range r.addresses {
		if (i >= len(earlier.addresses) || earlier.addresses[i] != at) && !visit(r.chunks.getRecord(at)) {
			return
		}
	}
}
