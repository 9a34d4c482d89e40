package bench

import (
	"iter"
	"time"
)

// A chronological workload scans its slots in rotation, and its event times follow that order. A parcel
// is in transit for Workload.HistoryLength rotations, which count as transitDuration. The first parcel
// of each slot skips some of its scans, so that every rotation has parcels of every age.
const (
	transitDuration = 5 * 24 * time.Hour
	// A late scan has an event time of up to maxLateness before its position in the rotation.
	maxLateness     = 24 * time.Hour
	latePercent     = 5
	repeatedPercent = 2
	scansPerState   = 3
)

func (w *Workload) countSkippedScans(slotIndex uint32) int { return int(slotIndex) % w.HistoryLength }

// getScanTime returns Unix milliseconds. hash selects the lateness.
func (f *documentFactory) getScanTime(p parcel, number uint32, hash uint64) int64 {
	historyLength := int64(f.workload.HistoryLength)
	rotation := int64(p.generation)*historyLength + int64(number) - int64(f.workload.countSkippedScans(p.slot))
	period := transitDuration.Milliseconds() / historyLength
	scanTime := firstEventTime + rotation*period + int64(p.slot)*period/int64(f.workload.ParcelCount)
	if hash%100 < latePercent {
		scanTime -= 1 + int64(hash>>8)%maxLateness.Milliseconds()
	}
	return scanTime
}

// Stream is the write sequence of the workload "lifecycle" as a function of the scan's index, for
// benchmarks of a store that has no Driver. It keeps no state, and is safe for concurrent use.
type Stream struct {
	factory *documentFactory
}

// StreamWrite is one write of a Stream.
type StreamWrite struct {
	Routing, ID, Source []byte
	// Version is zero for a scan, which is a create, and the external version for a state.
	Version uint64
	// IsRepeated marks a scan that an earlier write has created.
	IsRepeated bool
}

// NewStream returns a stream with parcelCount parcels in transit, so 20*parcelCount scans are five days.
func NewStream(seed uint64, parcelCount int, shape IDShape) (*Stream, error) {
	workload, err := GetWorkload("lifecycle")
	if err != nil {
		return nil, err
	}
	workload.ParcelCount, workload.IDShape = parcelCount, shape
	return &Stream{newDocumentFactory(seed, workload)}, workload.Validate()
}

func (s *Stream) findScan(scanIndex uint64) (p parcel, number uint32) {
	workload := &s.factory.workload
	slotIndex, historyLength := uint32(scanIndex%uint64(workload.ParcelCount)), uint64(workload.HistoryLength)
	position := scanIndex/uint64(workload.ParcelCount) + uint64(workload.countSkippedScans(slotIndex))
	return parcel{slotIndex, uint32(position / historyLength)}, uint32(position % historyLength)
}

// IterateWrites yields the scans from firstScanIndex to before endScanIndex, with the repeated scans and
// the states between them. A state's version is its scan's event time, so a late one can conflict. Each
// write's slices are valid only until the next.
func (s *Stream) IterateWrites(firstScanIndex, endScanIndex uint64) iter.Seq[*StreamWrite] {
	return func(yield func(*StreamWrite) bool) {
		var write StreamWrite
		emitWrite := func(kind documentKind, scanIndex uint64, isRepeated bool) bool {
			p, number := s.findScan(scanIndex)
			write = StreamWrite{
				Routing: s.factory.appendRouting(write.Routing[:0], kind, p), ID: s.factory.appendID(write.ID[:0], kind, p, number),
				Source: s.factory.appendSource(write.Source[:0], kind, p, number), IsRepeated: isRepeated,
			}
			if kind == kindState {
				write.Version = uint64(s.factory.getEventTime(kindScan, p, number))
			}
			return yield(&write)
		}
		for scanIndex := firstScanIndex; scanIndex < endScanIndex; scanIndex++ {
			hash := mixBits(s.factory.key + scanIndex)
			repeatDistance := hash >> 16 % min(scanIndex+1, uint64(4*s.factory.workload.ParcelCount)) // At most a day.
			if !emitWrite(kindScan, scanIndex, false) ||
				hash>>8%scansPerState == 0 && !emitWrite(kindState, scanIndex, false) ||
				hash%100 < repeatedPercent && !emitWrite(kindScan, scanIndex-repeatDistance, true) {
				return
			}
		}
	}
}

// GetHistory returns the routing value of the scan at scanIndex, and how many of the stream's first
// writtenScanCount scans have it. The parcel's history can also hold its state.
func (s *Stream) GetHistory(scanIndex, writtenScanCount uint64) (routing []byte, scanCount int) {
	p, number := s.findScan(scanIndex)
	for otherNumber := range s.factory.workload.HistoryLength {
		otherIndex := int64(scanIndex) + int64(otherNumber-int(number))*int64(s.factory.workload.ParcelCount)
		if otherIndex >= 0 && uint64(otherIndex) < writtenScanCount {
			scanCount++
		}
	}
	return s.factory.appendParcelID(nil, p), scanCount
}
