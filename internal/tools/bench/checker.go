package bench

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/tidwall/gjson"
)

const maxExampleCount = 20

// Violations counts incorrect answers.
type Violations struct {
	// Lost counts acknowledged writes that are missing at read-back, or whose absence a later
	// write's response revealed.
	Lost uint64 `json:"lost"`
	// Stale counts reads that miss a write that was acknowledged before they started.
	Stale uint64 `json:"stale"`
	// Wrong counts all other incorrect answers, such as altered documents and unjustified conflicts.
	Wrong    uint64   `json:"wrong"`
	Examples []string `json:"examples,omitempty"`
}

func (v *Violations) addViolations(other Violations) {
	v.Lost, v.Stale, v.Wrong = v.Lost+other.Lost, v.Stale+other.Stale, v.Wrong+other.Wrong
	v.Examples = append(v.Examples, other.Examples...)
	v.Examples = v.Examples[:min(len(v.Examples), maxExampleCount)]
}

// checker compares answers with the writeTracker, and records acknowledgements in it.
type checker struct {
	*writeTracker
	isLinearizable bool
	// isReadBack makes a missing write count as lost instead of stale.
	isReadBack bool

	mutex      sync.Mutex
	violations Violations
}

func (c *checker) reportViolation(counter *uint64, item *Item, format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*counter++
	if len(c.violations.Examples) < maxExampleCount {
		c.violations.Examples = append(c.violations.Examples, fmt.Sprintf("%s: %s", item.ID, fmt.Sprintf(format, arguments...)))
	}
}

func (c *checker) reportLost(item *Item, format string, arguments ...any) {
	c.reportViolation(&c.violations.Lost, item, "lost: "+format, arguments...)
}

func (c *checker) reportWrong(item *Item, format string, arguments ...any) {
	c.reportViolation(&c.violations.Wrong, item, "wrong: "+format, arguments...)
}

func (c *checker) reportMissing(item *Item, format string, arguments ...any) {
	if c.isReadBack {
		c.reportLost(item, format, arguments...)
	} else {
		c.reportViolation(&c.violations.Stale, item, "stale: "+format, arguments...)
	}
}

func (c *checker) reportUnexpectedOutcome(item *Item) {
	c.reportWrong(item, "outcome %s: %.300q", item.Outcome, item.ResultSource)
}

// checkItem checks an item whose outcome is final.
func (c *checker) checkItem(request *Request, item *Item) {
	if item.Outcome == OutcomeInvalid || !request.Action.IsWrite() && item.Outcome == OutcomeConflict {
		c.reportUnexpectedOutcome(item)
		return
	}
	switch request.GetItemAction(item) {
	case ActionCreate:
		c.checkCreate(item)
	case ActionPutVersion:
		c.checkStateWrite(item)
	case ActionUpdate:
		c.checkUpdate(item)
	case ActionDelete:
		c.checkDelete(item)
	case ActionHistory:
		c.checkHistory(request, item)
	case ActionGet:
		switch item.expectation.kind {
		case kindScan:
			c.checkScanRead(request, item, item.expectation.number, item.expectation.flags, item.ResultSource, item.Outcome == OutcomeOK)
		case kindState:
			c.checkStateRead(request, item)
		case kindPreferences:
			c.checkPreferencesRead(request, item)
		}
	}
}

// abandonItem records that the client gave up on an item.
func (c *checker) abandonItem(request *Request, item *Item) {
	if expected := &item.expectation; request.GetItemAction(item) == ActionCreate && expected.flags == 0 && !expected.hadUnknownOutcome {
		c.setScanFlags(expected, scanRefused)
	}
}

func (c *checker) setScanFlags(expected *expectation, flags scanFlags) {
	defer c.lockSlot(expected.parcel.slot).Unlock()
	c.getScans(expected.parcel)[expected.number] |= flags
}

func (c *checker) checkCreate(item *Item) {
	expected := &item.expectation
	switch wasAcknowledged := expected.flags&scanAcknowledged != 0; {
	case wasAcknowledged && item.Outcome == OutcomeOK:
		c.reportLost(item, "an acknowledged scan was created again")
	case wasAcknowledged && item.Outcome == OutcomeConflict:
	case expected.hadUnknownOutcome && item.Outcome != OutcomeNotFound:
		c.setScanFlags(expected, scanAcknowledged|scanResent)
	case item.Outcome == OutcomeOK:
		c.setScanFlags(expected, scanAcknowledged)
	default:
		c.reportUnexpectedOutcome(item)
	}
}

func (c *checker) checkDelete(item *Item) {
	switch {
	case item.Outcome == OutcomeOK, item.Outcome == OutcomeNotFound && item.expectation.hadUnknownOutcome:
		c.setScanFlags(&item.expectation, scanDeleteAcknowledged)
	case item.Outcome == OutcomeNotFound:
		c.reportLost(item, "a delete did not find an acknowledged scan")
	default:
		c.reportUnexpectedOutcome(item)
	}
}

func (c *checker) checkStateWrite(item *Item) {
	expected := &item.expectation
	defer c.lockSlot(expected.parcel.slot).Unlock()
	record := c.getRecord(expected.parcel)
	isLate := expected.number <= expected.record.acknowledgedStateRevision
	canConflict := isLate || expected.hadUnknownOutcome || record.sentStateRevision > expected.number
	switch {
	case item.Outcome == OutcomeOK && isLate:
		c.reportLost(item, "revision %d was accepted after revision %d was acknowledged", expected.number, expected.record.acknowledgedStateRevision)
	case item.Outcome == OutcomeOK, item.Outcome == OutcomeConflict && canConflict && c.isLinearizable:
		record.acknowledgedStateRevision = max(record.acknowledgedStateRevision, expected.number)
	case item.Outcome != OutcomeConflict || !canConflict:
		c.reportUnexpectedOutcome(item)
	}
}

func (c *checker) checkUpdate(item *Item) {
	expected := &item.expectation
	if item.Outcome != OutcomeOK {
		c.reportUnexpectedOutcome(item)
		return
	}
	if item.ResultVersion <= uint64(expected.record.acknowledgedUpdateVersion) {
		c.reportLost(item, "an update returned version %d after version %d was acknowledged", item.ResultVersion, expected.record.acknowledgedUpdateVersion)
	}
	defer c.lockSlot(expected.parcel.slot).Unlock()
	if record := c.getRecord(expected.parcel); item.ResultVersion > uint64(record.acknowledgedUpdateVersion) {
		record.acknowledgedUpdateVersion, record.acknowledgedUpdateRevision = uint32(item.ResultVersion), expected.number
	}
}

func (c *checker) checkSource(request *Request, item *Item, number uint32, source []byte) {
	extended := c.factory.appendSource(request.buffer, item.expectation.kind, item.expectation.parcel, number)
	if expectedSource := extended[len(request.buffer):]; !bytes.Equal(source, expectedSource) {
		c.reportWrong(item, "document is %.400q, expected %.400q", source, expectedSource)
	}
	request.buffer = extended[:len(request.buffer)] // Keeps the capacity for the next comparison.
}

// checkScanRead checks one scan, given its flags at the start of the read.
func (c *checker) checkScanRead(request *Request, item *Item, number uint32, flags scanFlags, source []byte, isFound bool) {
	switch {
	case isFound && flags&scanRefused != 0:
		c.reportWrong(item, "scan %d exists although every attempt was answered as not applied", number)
	case isFound && flags&scanDeleteAcknowledged != 0:
		c.reportMissing(item, "scan %d exists after its acknowledged delete", number)
	case isFound:
		c.checkSource(request, item, number, source)
	case flags.mustExist():
		defer c.lockSlot(item.expectation.parcel.slot).Unlock()
		if c.getScans(item.expectation.parcel)[number].mustExist() { // A delete can be concurrent with the read.
			c.reportMissing(item, "acknowledged scan %d is missing", number)
		}
	}
}

func (c *checker) checkHistory(request *Request, item *Item) {
	if item.Outcome != OutcomeOK {
		c.reportUnexpectedOutcome(item)
		return
	}
	expected := &item.expectation
	mutex := c.lockSlot(expected.parcel.slot)
	sentCount := len(c.getScans(expected.parcel))
	mutex.Unlock()
	getFlags := func(number int) scanFlags {
		if c.isLinearizable && number < len(expected.history) {
			return scanFlags(expected.history[number])
		}
		return 0
	}
	isFound := make([]bool, sentCount)
	state := Item{ID: item.ID, Outcome: OutcomeNotFound, expectation: expectation{kind: kindState, parcel: expected.parcel}}
	if c.isLinearizable {
		state.expectation.record = expected.record
	}
	for _, hit := range request.Hits {
		var idBuffer [64]byte
		if c.workload.IsStateRouted && state.Outcome != OutcomeOK && bytes.Equal(hit.ID, c.factory.appendID(idBuffer[:0], kindState, expected.parcel, 0)) {
			state.Outcome, state.ResultSource = OutcomeOK, hit.Source
			state.ResultVersion = firstEventTime + gjson.GetBytes(hit.Source, "revision").Uint()
			continue
		}
		number := gjson.GetBytes(hit.Source, "scan_number").Uint()
		if number >= uint64(sentCount) || isFound[number] || !bytes.Equal(hit.ID, c.factory.appendID(idBuffer[:0], kindScan, expected.parcel, uint32(number))) {
			c.reportWrong(item, "history has the unexpected or repeated id %q", hit.ID)
			continue
		}
		isFound[number] = true
		c.checkScanRead(request, item, uint32(number), getFlags(int(number)), hit.Source, true)
	}
	if len(request.Hits) > request.HitLimit {
		c.reportWrong(item, "history has %d hits, expected at most %d", len(request.Hits), request.HitLimit)
	}
	isFullPage := expected.isPage && len(request.Hits) >= request.HitLimit
	if state.Outcome == OutcomeOK || !isFullPage {
		c.checkStateRead(request, &state)
	}
	if isFullPage {
		return
	}
	for number := range expected.history {
		if !isFound[number] {
			c.checkScanRead(request, item, uint32(number), getFlags(number), nil, false)
		}
	}
}

func (c *checker) checkStateRead(request *Request, item *Item) {
	expected := &item.expectation
	revision := uint64(0)
	if item.Outcome == OutcomeOK {
		mutex := c.lockSlot(expected.parcel.slot)
		sentRevision := c.getRecord(expected.parcel).sentStateRevision
		mutex.Unlock()
		if revision = item.ResultVersion - firstEventTime; revision == 0 || revision > uint64(sentRevision) {
			c.reportWrong(item, "version %d was never written", item.ResultVersion)
			return
		}
		c.checkSource(request, item, uint32(revision), item.ResultSource)
	}
	if revision < uint64(expected.record.acknowledgedStateRevision) {
		c.reportMissing(item, "read revision %d after revision %d was acknowledged", revision, expected.record.acknowledgedStateRevision)
	}
}

func (c *checker) checkPreferencesRead(request *Request, item *Item) {
	record := &item.expectation.record
	switch acknowledgedVersion := uint64(record.acknowledgedUpdateVersion); {
	case item.Outcome != OutcomeOK || item.ResultVersion < acknowledgedVersion:
		c.reportMissing(item, "read version %d after version %d was acknowledged", item.ResultVersion, acknowledgedVersion)
	case item.ResultVersion == acknowledgedVersion:
		c.checkSource(request, item, record.acknowledgedUpdateRevision, item.ResultSource)
	default: // An update with an unknown outcome was applied last.
		c.checkSource(request, item, uint32(gjson.GetBytes(item.ResultSource, "revision").Uint()), item.ResultSource)
	}
}
