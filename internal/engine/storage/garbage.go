package storage

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"syncset/internal/background"
	"syncset/internal/channels"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
	"syncset/internal/timeutil"
)

// Samples are not stored, so a full node reads half a million chunks after its start. Each key of a run of at least
// minPacedRunSize bytes is followed by samplePause, which spreads that over about ten minutes.
const (
	minPacedRunSize = 64 << 20
	samplePause     = time.Millisecond
)

// keySample estimates the fraction of a run's stored bytes that later runs replace or that have expired. A count of replaced
// documents cannot, because documents differ in size by a factor of a million. See journal/engine-budgets.md.
type keySample struct {
	// liveRecords have ascending keys, which are in no later run through checkedSeqNo. A key is chosen with a probability
	// that is proportional to its record's size, and so possibly more than once.
	liveRecords  []sampledRecord
	checkedSeqNo uint64
	// totalCount includes the sampled tombstones.
	replacedCount, totalCount int
}

type sampledRecord struct {
	key   protocol.Key
	seqNo uint64
}

// runSampler keeps the replacedFraction of all runs current.
func (s *Store) runSampler() {
	for waitForSignal(s.lifetime, s.samplerSignal) {
		hasFailed := false
		for _, copyID := range s.listUnsampledCopies() {
			if err := s.sampleCopy(copyID); err != nil && s.lifetime.Err() == nil {
				s.options.OnReadError(copyID, err)
				hasFailed = true
			}
			channels.SendSignal(s.merges.signal)
		}
		if hasFailed && timeutil.SleepFor(s.lifetime, s.options.RetryInterval) {
			channels.SendSignal(s.samplerSignal)
		}
	}
}

func (s *Store) listUnsampledCopies() (copyIDs []protocol.CopyID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for copyID, c := range s.copies {
		if !c.current.isSampled && !c.current.state.IsDamaged {
			copyIDs = append(copyIDs, copyID)
		}
	}
	return copyIDs
}

func (s *Store) sampleCopy(copyID protocol.CopyID) (err error) {
	v := s.acquireCurrent(copyID)
	if v == nil {
		return nil
	}
	defer s.releaseVersion(v)
	fractions := make([]float64, len(v.runs))
	for start, end := range v.listPartitionBounds {
		runs := v.runs[start:end]
		liveCount, replacedCount := countReplaced(runs, v.state.FindPartition(runs[0].LastSeqNo))
		for i := start; i < end && replacedCount > 0 && err == nil; i++ {
			if r := v.runs[i]; replacedCount == liveCount {
				fractions[i] = float64(r.LiveSize) / float64(max(r.getRawSize(), 1))
			} else if r.LiveCount > 0 && (i+1 < len(v.runs) || v.state.ExpiryHorizon > 0 && i == start) {
				fractions[i], err = s.estimateReplacedFraction(r, v.runs[i+1:], v.state.ExpiryHorizon)
			}
		}
	}
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i, r := range v.runs {
		r.replacedFraction = fractions[i]
	}
	v.isSampled = true
	if s.copies[copyID] != nil {
		s.copies[copyID].isMerged = false
	}
	return nil
}

// countReplaced returns the number of live records in a partition's runs, and how many of them are not
// their key's latest. The latter is exact, because the summary counts the others.
func countReplaced(runs []*run, owner *partition.Partition) (liveCount, replacedCount uint64) {
	for _, r := range runs {
		liveCount += r.LiveCount
	}
	if owner == nil {
		return liveCount, liveCount
	}
	return liveCount, liveCount - min(liveCount, owner.DocumentCount)
}

// estimateReplacedFraction looks up r's sample in those of laterRuns that it has not yet seen.
func (s *Store) estimateReplacedFraction(r *run, laterRuns []*run, expiryHorizon uint64) (fraction float64, err error) {
	if r.sample == nil {
		if r.sample, err = s.sampleRun(r, s.getSampleKeyCount(r)); err != nil {
			return 0, ClassifyReadError(err)
		}
	}
	sample := r.sample
	finder := newKeyFinder(slices.DeleteFunc(slices.Clone(laterRuns), func(later *run) bool { return later.LastSeqNo <= sample.checkedSeqNo }))
	finder.isSparse = true
	liveRecords := slices.DeleteFunc(slices.Clone(sample.liveRecords), func(record sampledRecord) bool {
		return record.seqNo <= expiryHorizon || finder.mayHaveKey(record.key)
	})
	if err := finder.closeCursors(); err != nil {
		return 0, err
	}
	sample.replacedCount += len(sample.liveRecords) - len(liveRecords)
	sample.liveRecords = liveRecords
	if len(laterRuns) > 0 {
		sample.checkedSeqNo = laterRuns[len(laterRuns)-1].LastSeqNo
	}
	return float64(sample.replacedCount) / float64(max(sample.totalCount, 1)), nil
}

// getSampleKeyCount gives a small run fewer keys. Each key decompresses a chunk, so a full sample would read all of
// a flush's table, and an error in such a run's estimate concerns few bytes.
func (s *Store) getSampleKeyCount(r *run) int {
	maxCount := uint64(s.options.SampleKeyCount)
	return int(min(max(r.getRawSize()/max(s.options.MinRunSize, 1), (maxCount+3)/4), maxCount))
}

// sampleRun chooses one record in each of keyCount equal parts of the run's files.
func (s *Store) sampleRun(r *run, keyCount int) (*keySample, error) {
	sample, random := &keySample{}, rand.New(rand.NewPCG(r.LastSeqNo, r.LiveSize))
	tables, tableOffset, runSize := r.tables, 0.0, float64(sumTableSizes(r.Tables))
	var cursor table.Cursor
	job := background.StartJob(s.lifetime, background.PriorityNormal, nil)
	defer job.Finish()
	for i := range keyCount {
		offset := (float64(i) + random.Float64()) / float64(keyCount) * runSize
		for ; len(tables) > 1 && offset >= tableOffset+float64(tables[0].Size); tables = tables[1:] {
			tableOffset += float64(tables[0].Size)
		}
		cursor.Open(tables[:1], table.Selection{})
		if cursor.SeekSample((offset-tableOffset)/float64(tables[0].Size), random.Float64()) {
			key, value, _ := cursor.GetRecord()
			// A document without a source has expired, and a merge has kept it to hide an earlier record.
			if document, _ := DecodeValue(key, value); document.IsLive && document.Source != nil {
				sample.liveRecords = append(sample.liveRecords, sampledRecord{protocol.Key(strings.Clone(string(key))), document.SeqNo})
			}
			sample.totalCount++
		}
		if err := errors.Join(cursor.Close(), job.TakeStep(0)); err != nil {
			return nil, err
		} else if runSize >= minPacedRunSize {
			job.SleepFor(samplePause)
		}
	}
	slices.SortFunc(sample.liveRecords, func(a, b sampledRecord) int { return cmp.Compare(a.key, b.key) })
	return sample, nil
}

// estimateGarbageSize returns the stored bytes that a mergeClean of runs would remove. It requires the store's mutex.
func (v *version) estimateGarbageSize(runs []*run) (size float64) {
	for _, r := range runs {
		fraction := r.replacedFraction
		if r.LastTombstoneSeqNo <= v.state.PurgeHorizon {
			fraction = min(fraction+float64(r.TombstoneSize)/float64(max(r.getRawSize(), 1)), 1)
		}
		if fraction > 0 { // The size costs a cache miss for each table.
			size += fraction * float64(r.getStoredSize())
		}
	}
	return size
}
