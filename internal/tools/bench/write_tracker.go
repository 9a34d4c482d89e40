package bench

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// scanFlags is everything that the generator remembers about one scan.
type scanFlags uint8

const (
	scanAcknowledged scanFlags = 1 << iota
	// scanRefused: every attempt was answered "not applied".
	scanRefused
	// scanResent: a create can still be in flight after the acknowledgement, so a delete's effect
	// would be undefined.
	scanResent
	scanDeleteSent
	scanDeleteAcknowledged
)

func (f scanFlags) mustExist() bool { return f&(scanAcknowledged|scanDeleteSent) == scanAcknowledged }

func (f scanFlags) mustNotExist() bool { return f&(scanRefused|scanDeleteAcknowledged) != 0 }

// parcelRecord tracks a parcel's two mutable documents. Revisions count from 1.
type parcelRecord struct {
	sentStateRevision, acknowledgedStateRevision uint32
	sentUpdateRevision                           uint32
	// The highest version that an update returned, and the revision that it wrote.
	acknowledgedUpdateVersion, acknowledgedUpdateRevision uint32
}

// slot is one rank of the popularity distribution. It costs one byte per scan and 20 per parcel.
type slot struct {
	mutex sync.Mutex
	// scans has historyLength elements for each generation but the last.
	scans   []scanFlags
	parcels []parcelRecord // by generation, extended on demand
}

// expectation is what the writeTracker knew about an item when its request started.
type expectation struct {
	kind   documentKind
	parcel parcel
	// number is the scan number or the written revision.
	number uint32
	flags  scanFlags
	record parcelRecord
	// history has the scanFlags of the parcel's scans, for ActionHistory.
	history []byte
	// isPage says that the request's HitLimit can cut the history short.
	isPage bool
	// hadUnknownOutcome says that an earlier attempt may have been applied.
	hadUnknownOutcome bool
}

// writeTracker builds requests and remembers which writes were sent and acknowledged.
type writeTracker struct {
	workload Workload
	factory  *documentFactory
	slots    []slot
	// scanCount is the number of scans that a chronological workload has drawn.
	scanCount atomic.Uint64
}

func newWriteTracker(workload Workload, seed uint64) *writeTracker {
	l := &writeTracker{workload: workload, factory: newDocumentFactory(seed, workload), slots: make([]slot, workload.ParcelCount)}
	for index := 0; workload.IsChronological && index < len(l.slots); index++ {
		l.slots[index].scans = make([]scanFlags, workload.countSkippedScans(uint32(index)))
	}
	return l
}

// The methods from here to lockSlot require the slot's mutex.

func (l *writeTracker) getCurrentParcel(slotIndex uint32) parcel {
	return parcel{slotIndex, uint32(max(0, len(l.slots[slotIndex].scans)-1) / l.workload.HistoryLength)}
}

func (l *writeTracker) getScans(p parcel) []scanFlags {
	scans := l.slots[p.slot].scans[int(p.generation)*l.workload.HistoryLength:]
	return scans[:min(len(scans), l.workload.HistoryLength)]
}

func (l *writeTracker) getRecord(p parcel) *parcelRecord {
	s := &l.slots[p.slot]
	for len(s.parcels) <= int(p.generation) {
		s.parcels = append(s.parcels, parcelRecord{})
	}
	return &s.parcels[p.generation]
}

// findScan returns a random acknowledged scan of p that has none of excludedFlags.
func (l *writeTracker) findScan(p parcel, excludedFlags scanFlags, random *rand.Rand) (number uint32, isFound bool) {
	scans := l.getScans(p)
	first := random.IntN(max(1, len(scans)))
	for offset := range scans {
		if index := (first + offset) % len(scans); scans[index]&(scanAcknowledged|excludedFlags) == scanAcknowledged {
			return uint32(index), true
		}
	}
	return 0, false
}

// planItem records that operation is about to be sent. An operation whose parcel has no suitable
// earlier write becomes that write.
func (l *writeTracker) planItem(operation Operation, slotIndex uint32, random *rand.Rand) (Action, expectation) {
	p := l.getCurrentParcel(slotIndex)
	if l.workload.ReadsEarlierParcels && operation.isRead() {
		p.generation = random.Uint32N(p.generation + 1)
	}
	switch operation {
	case OperationRepeatScan, OperationDelete:
		action, excludedFlags, newFlag := ActionCreate, scanDeleteSent, scanResent
		if operation == OperationDelete {
			action, excludedFlags, newFlag = ActionDelete, scanDeleteSent|scanResent, scanDeleteSent
		}
		if number, isFound := l.findScan(p, excludedFlags, random); isFound {
			l.getScans(p)[number] |= newFlag
			return action, expectation{kind: kindScan, parcel: p, number: number, flags: l.getScans(p)[number]}
		}
	case OperationState, OperationLateState:
		record := l.getRecord(p)
		if operation == OperationLateState && record.acknowledgedStateRevision > 0 {
			return ActionPutVersion, expectation{kind: kindState, parcel: p, number: 1 + random.Uint32N(record.acknowledgedStateRevision), record: *record}
		}
		record.sentStateRevision++
		return ActionPutVersion, expectation{kind: kindState, parcel: p, number: record.sentStateRevision, record: *record}
	case OperationUpdate:
		record := l.getRecord(p)
		record.sentUpdateRevision++
		return ActionUpdate, expectation{kind: kindPreferences, parcel: p, number: record.sentUpdateRevision, record: *record}
	case OperationGet, OperationMultiGet:
		return ActionGet, expectation{kind: kindState, parcel: p, record: *l.getRecord(p)}
	case OperationHistory, OperationPage:
		return ActionHistory, expectation{kind: kindScan, parcel: p}
	}
	l.slots[slotIndex].scans = append(l.slots[slotIndex].scans, 0)
	p = l.getCurrentParcel(slotIndex)
	return ActionCreate, expectation{kind: kindScan, parcel: p, number: uint32(len(l.getScans(p)) - 1)}
}

func (l *writeTracker) lockSlot(slotIndex uint32) *sync.Mutex {
	mutex := &l.slots[slotIndex].mutex
	mutex.Lock()
	return mutex
}

// buildRequest replaces request's content with one operation on parcels drawn by popularity.
func (l *writeTracker) buildRequest(request *Request, operation Operation, random *rand.Rand) {
	itemCount := 1
	switch operation {
	case OperationBulk, OperationDepotBatch:
		itemCount = l.workload.BulkSize
		if minSize := l.workload.MinBulkSize; minSize > 0 && minSize < itemCount {
			itemCount = minSize + random.IntN(itemCount-minSize+1)
		}
	case OperationMultiGet:
		itemCount = l.workload.MultiGetSize
	}
	if operation == OperationDepotBatch {
		operation = OperationGroup
	}
	request.resetItems(ActionCreate, operation == OperationBulk || operation == OperationMultiGet || operation == OperationGroup)
	for range itemCount {
		l.addOperation(request, operation, l.drawSlot(operation, random), random)
	}
}

func (l *writeTracker) drawSlot(operation Operation, random *rand.Rand) uint32 {
	const recentScanCount = 1000
	if slotCount := uint64(len(l.slots)); l.workload.IsChronological {
		switch operation {
		case OperationScan, OperationBulk, OperationGroup:
			return uint32((l.scanCount.Add(1) - 1) % slotCount)
		case OperationRepeatScan, OperationState, OperationLateState:
			scanCount := l.scanCount.Load()
			return uint32((scanCount - random.Uint64N(1+min(scanCount, recentScanCount))) % slotCount)
		}
	}
	return drawZipfRank(random, len(l.slots), l.workload.Skew)
}

// addOperation appends one item, or two for OperationGroup, on the slot's current parcel, and sets request.Action.
func (l *writeTracker) addOperation(request *Request, operation Operation, slotIndex uint32, random *rand.Rand) {
	mutex := l.lockSlot(slotIndex)
	action, expected := l.planItem(operation, slotIndex, random)
	if action == ActionHistory {
		extended := request.buffer
		for _, flags := range l.getScans(expected.parcel) {
			extended = append(extended, byte(flags))
		}
		expected.history, request.HitLimit = request.extendBuffer(extended), l.workload.HistoryLength
		if l.workload.IsStateRouted {
			expected.record = *l.getRecord(expected.parcel)
			request.HitLimit++
		}
		if expected.isPage = operation == OperationPage; expected.isPage {
			request.HitLimit = pageSize
		}
	}
	var expectedState expectation
	if operation == OperationGroup {
		_, expectedState = l.planItem(OperationState, slotIndex, random)
	}
	mutex.Unlock()
	request.Action = action
	l.addItem(request, expected)
	if operation == OperationGroup {
		l.addItem(request, expectedState)
	}
}

func (l *writeTracker) addItem(request *Request, expected expectation) {
	item := Item{expectation: expected}
	item.ID = request.extendBuffer(l.factory.appendID(request.buffer, expected.kind, expected.parcel, expected.number))
	item.Routing = request.extendBuffer(l.factory.appendRouting(request.buffer, expected.kind, expected.parcel))
	if request.Action.IsWrite() && request.Action != ActionDelete {
		item.Source = request.extendBuffer(l.factory.appendSource(request.buffer, expected.kind, expected.parcel, expected.number))
	}
	if request.Action.IsWrite() && expected.kind == kindState {
		item.Version = firstEventTime + uint64(expected.number)
	}
	request.Items = append(request.Items, item)
}

// iterateWritten yields an expectation for each document of a slot whose presence or absence is
// known. No load may be running.
func (l *writeTracker) iterateWritten(slotIndex uint32, yield func(expectation) bool) bool {
	s, historyLength := &l.slots[slotIndex], l.workload.HistoryLength
	for index, flags := range s.scans {
		p := parcel{slotIndex, uint32(index / historyLength)}
		if (flags.mustExist() || flags.mustNotExist()) &&
			!yield(expectation{kind: kindScan, parcel: p, number: uint32(index % historyLength), flags: flags}) {
			return false
		}
	}
	for generation, record := range s.parcels {
		p := parcel{slotIndex, uint32(generation)}
		if record.acknowledgedStateRevision > 0 && !yield(expectation{kind: kindState, parcel: p, record: record}) ||
			record.acknowledgedUpdateVersion > 0 && !yield(expectation{kind: kindPreferences, parcel: p, record: record}) {
			return false
		}
	}
	return true
}
