package forwarding

// minAttemptSlotCount is a power of two.
const minAttemptSlotCount = 1024

// attemptTable finds the calls whose latest attempt is in flight, by the lowest bits of its number. Consecutive
// attempts share cache lines, whereas a map missed the cache three times per attempt under uploads.
type attemptTable struct {
	slots     []*Call
	usedCount int
}

func (t *attemptTable) getSlot(number uint64) **Call {
	return &t.slots[number&uint64(len(t.slots)-1)]
}

// addCall gives call the lowest attempt number from minNumber on whose slot is free.
func (t *attemptTable) addCall(call *Call, minNumber uint64) {
	if t.usedCount++; 2*t.usedCount > len(t.slots) {
		previous := t.slots
		t.slots = make([]*Call, 2*len(previous))
		for _, moved := range previous {
			if moved != nil {
				*t.getSlot(moved.attemptNumber) = moved
			}
		}
	}
	call.attemptNumber = minNumber
	for *t.getSlot(call.attemptNumber) != nil {
		call.attemptNumber++
	}
	*t.getSlot(call.attemptNumber) = call
}

// findCall returns nil unless number is that of a call's latest attempt.
func (t *attemptTable) findCall(number uint64) *Call {
	if call := *t.getSlot(number); call != nil && call.attemptNumber == number {
		return call
	}
	return nil
}

func (t *attemptTable) removeCall(call *Call) {
	*t.getSlot(call.attemptNumber) = nil
	call.attemptNumber, t.usedCount = 0, t.usedCount-1
}
