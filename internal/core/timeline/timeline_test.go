package timeline

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// fixture writes to a timeline, and is its Log.
type fixture struct {
	Timeline
	seqNo, closeSeqNo uint64
}

func (f *fixture) HasBoundaryBetween(afterSeqNo, beforeSeqNo uint64) bool {
	return afterSeqNo < f.closeSeqNo && f.closeSeqNo < beforeSeqNo
}

func (*fixture) GetExpiryHorizon() uint64 { return 0 }

func (*fixture) GetLastTombstoneSeqNo() uint64 { return 0 }

func (f *fixture) addWrite(operation protocol.Operation, mark *protocol.TimeMark) {
	f.seqNo++
	f.AddEntry(&protocol.Entry{Position: protocol.Position{SeqNo: f.seqNo}, Operation: operation, TimeMark: mark}, f)
}

// addStampedMark adds a mark with one document.
func (f *fixture) addStampedMark(wallTime, clock time.Duration) {
	f.addWrite(protocol.OperationCreate, &protocol.TimeMark{WallTimeMs: wallTime.Milliseconds()})
	f.ApplyStamp(protocol.Stamp{SeqNo: f.seqNo, ClockNs: int64(clock)})
}

func TestLookupsInBothDirections(t *testing.T) {
	f := &fixture{}
	f.addWrite(protocol.OperationCreate, nil)
	for _, timeMs := range []int64{10_000, 11_000, 60_000} {
		f.addWrite(protocol.OperationCreate, &protocol.TimeMark{WallTimeMs: timeMs})
		f.addWrite(protocol.OperationDeleteAbsent, nil)
	}
	for seqNo, expectedMs := range []int64{0, 0, 10_000, 10_000, 11_000, 11_000, 60_000, 60_000, 0} {
		if minMs, maxMs, isFound := f.FindTime(uint64(seqNo)); minMs != expectedMs || isFound != (expectedMs != 0) || isFound && maxMs != minMs+1000 {
			t.Errorf("FindTime(%d)=(%d, %d, %t), expected the second from %d", seqNo, minMs, maxMs, isFound, expectedMs)
		}
	}
	for timeMs, expected := range map[int64]uint64{10_999: 0, 11_000: 3, 12_000: 5, 60_999: 5, 61_000: 7} {
		if seqNo, isFound := f.FindSeqNo(timeMs); seqNo != expected || isFound != (expected != 0) {
			t.Errorf("FindSeqNo(%d)=(%d, %t), expected %d", timeMs, seqNo, isFound, expected)
		}
	}
}

func TestStampCoversNoLaterEntry(t *testing.T) {
	f := &fixture{}
	f.addStampedMark(time.Second, time.Second)
	f.addWrite(protocol.OperationCreate, nil)
	f.addWrite(protocol.OperationCreate, nil)
	f.ApplyStamp(protocol.Stamp{SeqNo: 2, ClockNs: 2})
	if stamped := f.ListStamped(); len(stamped) != 1 || stamped[0].LastSeqNo != 1 {
		t.Errorf("ListStamped()=%+v, expected only the mark of seq_no 1", stamped)
	}
}

func TestThinningBoundsTheSizeAndTheErrors(t *testing.T) {
	const duration = 90 * 24 * time.Hour
	f := &fixture{}
	// The intervals shrink, because a mark for each second would take too long.
	writeTimes := []time.Duration{0}
	for now := time.Duration(0); now < duration; now += max(time.Second, (duration-now)/4096).Truncate(time.Second) {
		f.addStampedMark(now, now)
		writeTimes = append(writeTimes, now)
	}
	for seqNo := uint64(1); seqNo <= f.seqNo; seqNo++ {
		writeTime := writeTimes[seqNo]
		maxError, stamp := (duration-writeTime)/ageDivisor, time.Duration(f.findMark(seqNo).Stamp)
		minMs, maxMs, _ := f.FindTime(seqNo)
		if stamp < writeTime || stamp > writeTime+maxError || minMs > writeTime.Milliseconds() || maxMs <= writeTime.Milliseconds() || maxMs-minMs > (maxError+time.Second).Milliseconds() {
			t.Fatalf("seq_no %d of %v has stamp=%v, minMs=%d and maxMs=%d, expected an error of at most %v", seqNo, writeTime, stamp, minMs, maxMs, maxError)
		}
	}
	text, _ := f.MarshalText()
	t.Logf("%d marks in %d bytes", len(f.marks), len(text))
	if count := f.CountDocuments(0, f.seqNo); count != f.seqNo || len(f.marks) > 400 || len(text) > 10<<10 {
		t.Errorf("%d marks of %d bytes count %d documents, expected at most 400 marks, 10 KiB and %d documents", len(f.marks), len(text), count, f.seqNo)
	}
}

func TestWrongWallClockDelaysNoStampAndKeepsTheSizeBounded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, getWallTime := range map[string]func(time.Duration) time.Duration{
		"stopped":         func(time.Duration) time.Duration { return time.Hour },
		"a year ahead":    func(now time.Duration) time.Duration { return now + now/(9000*time.Second)*8760*time.Hour },
		"a year behind":   func(now time.Duration) time.Duration { return now - now/(9000*time.Second)*8760*time.Hour },
		"between leaders": func(now time.Duration) time.Duration { return now + time.Duration(random.IntN(2))*time.Minute },
	} {
		f := &fixture{}
		for now := time.Second; now <= 10_000*time.Second; now += time.Second {
			f.addStampedMark(getWallTime(now), now)
		}
		for seqNo := uint64(1); seqNo <= f.seqNo; seqNo++ {
			if delay := uint64(f.findMark(seqNo).Stamp/int64(time.Second)) - seqNo; delay > (f.seqNo-seqNo)/ageDivisor {
				t.Fatalf("%s: the stamp of seq_no %d is %d s late", name, seqNo, delay)
			}
		}
		if len(f.marks) > 400 {
			t.Errorf("%s: markCount=%d, expected at most 400", name, len(f.marks))
		}
	}
}

func TestThinningKeepsBoundariesAndUnstampedMarksApart(t *testing.T) {
	f := &fixture{closeSeqNo: 101}
	for second := range time.Duration(5000) {
		if f.seqNo+1 == f.closeSeqNo {
			f.seqNo++
		}
		if f.seqNo < 200 {
			f.addStampedMark(second*time.Second, 0)
		} else {
			f.addWrite(protocol.OperationCreate, &protocol.TimeMark{WallTimeMs: int64(second) * 1000})
		}
	}
	if stamped := f.ListStamped(); len(stamped) != 3 || stamped[1].LastSeqNo != 100 || stamped[2].LastSeqNo != 200 {
		t.Errorf("ListStamped()=%+v, expected marks that end at 1, 100 and 200", stamped)
	}
}

func TestEncodingKeepsEverything(t *testing.T) {
	f := &fixture{seqNo: 7}
	for second := range time.Duration(1000) {
		f.addStampedMark((second%700)*time.Second, (second-500)*time.Second)
		f.addWrite(protocol.OperationCreate+protocol.Operation(second%4), nil)
	}
	encoded, err := json.Marshal(f.Timeline)
	var decoded Timeline
	if err != nil || json.Unmarshal(encoded, &decoded) != nil || !reflect.DeepEqual(decoded, f.Timeline) {
		t.Errorf("decoded=%+v and err=%v, expected %+v", decoded, err, f.Timeline)
	}
	for _, text := range []string{"", "!", "AQUA", "AQAAAAAAAAAA", "AQAAAQ=="} {
		if err := decoded.UnmarshalText([]byte(text)); err == nil {
			t.Errorf("UnmarshalText(%q) succeeded, expected an error", text)
		}
	}
}
