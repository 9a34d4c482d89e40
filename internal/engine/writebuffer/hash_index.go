package writebuffer

const (
	minSlotCount = 8
	// An index with splitSlotCount slots is split into 1<<partitionBits tables. They grow at different times, so that
	// no Put rehashes a large buffer's whole index, which took over 20 ms.
	splitSlotCount = 1 << 13
	partitionBits  = 6
)

// slot is empty if keyNumber is zero.
type slot struct{ hash, keyNumber uint32 }

// hashTable is an open-addressing hash table with linear probing. Keys stay in the arena.
type hashTable struct {
	slots     []slot
	usedCount int
}

// hashIndex is one table while it is small, and then one for each value of a hash's highest bits.
type hashIndex struct {
	whole      hashTable
	partitions *[1 << partitionBits]hashTable
}

func (h *hashIndex) getTable(hash uint32) *hashTable {
	if h.partitions == nil {
		return &h.whole
	}
	return &h.partitions[hash>>(32-partitionBits)]
}

// reserveSlot returns the table of hash, with space for one more entry.
func (h *hashIndex) reserveSlot(hash uint32) *hashTable {
	if len(h.whole.slots) == splitSlotCount && h.whole.isFull() {
		slots := h.whole.slots
		*h = hashIndex{partitions: &[1 << partitionBits]hashTable{}}
		for i := range h.partitions {
			h.partitions[i].growSlots()
		}
		for _, moved := range slots {
			if moved.keyNumber != 0 {
				h.reserveSlot(moved.hash).addSlot(moved)
			}
		}
	}
	table := h.getTable(hash)
	if table.isFull() {
		table.growSlots()
	}
	return table
}

// isFull reports whether one more entry would raise the load factor above 5/8.
func (t *hashTable) isFull() bool {
	return (t.usedCount+1)*8 > len(t.slots)*5
}

func (t *hashTable) growSlots() {
	previous := t.slots
	*t = hashTable{slots: make([]slot, max(minSlotCount, 2*len(previous)))}
	for _, moved := range previous {
		if moved.keyNumber != 0 {
			t.addSlot(moved)
		}
	}
}

func (t *hashTable) addSlot(added slot) {
	t.setSlot(t.findSlot(added.hash, func(uint32) bool { return false }), added.hash, added.keyNumber)
}

// getHomeSlot returns the first slot that findSlot examines.
func (h *hashIndex) getHomeSlot(hash uint32) *slot {
	slots := h.getTable(hash).slots
	return &slots[hash&uint32(len(slots)-1)]
}

// findSlot returns the slot with this hash for which isMatch holds, or else the empty slot where
// it belongs. The table must have at least one empty slot.
func (t *hashTable) findSlot(hash uint32, isMatch func(keyNumber uint32) bool) *slot {
	mask := uint32(len(t.slots) - 1)
	for i := hash & mask; ; i = (i + 1) & mask {
		candidate := &t.slots[i]
		if candidate.keyNumber == 0 || candidate.hash == hash && isMatch(candidate.keyNumber) {
			return candidate
		}
	}
}

func (t *hashTable) setSlot(target *slot, hash, keyNumber uint32) {
	if target.keyNumber == 0 {
		t.usedCount++
	}
	*target = slot{hash: hash, keyNumber: keyNumber}
}
