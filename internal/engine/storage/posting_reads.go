package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"unsafe"

	"github.com/zeebo/xxh3"

	"syncset/internal/background"
	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
	"syncset/internal/query/postings"
)

// ErrPostingsDiffer reports postings that have valid checksums, but are not those of their run's documents.
var ErrPostingsDiffer = errors.New("a secondary index differs from its documents, and is being built again")

// viewBytes converts key without copying. The result must not be modified.
func viewBytes(key protocol.Key) []byte {
	return unsafe.Slice(unsafe.StringData(string(key)), len(key))
}

// GetRunCount returns the number of the view's runs, which are in seq_no order.
func (v *View) GetRunCount() int {
	return len(v.version.runs)
}

// GetFlushedSeqNo returns the seq_no of the last entry that the view includes.
func (v *View) GetFlushedSeqNo() uint64 {
	return v.version.state.Applied.SeqNo
}

// HasPostings reports whether all runs have the postings of id, and so will those that are being flushed.
func (v *View) HasPostings(id postings.ID) bool {
	for _, r := range v.version.runs {
		if r.findSummary(id) == nil {
			return false
		}
	}
	pending, isFlushing := v.store.builder.pendingDefinitions.Load(v.copyID)
	return !isFlushing || pending.(postings.Definitions).Find(id) != nil
}

// GetPostingSummary requires HasPostings. It returns nil if all documents of the run have expired by expiryHorizon.
func (v *View) GetPostingSummary(runIndex int, id postings.ID, expiryHorizon uint64) *postings.Summary {
	if r := v.version.runs[runIndex]; r.LastSeqNo > expiryHorizon {
		return r.Postings.Summaries.Find(id)
	}
	return nil
}

// MayHavePostings returns false only if the run has no posting with this result of postings.GetFilterKey.
func (v *View) MayHavePostings(runIndex int, filterKey []byte) (bool, error) {
	mayMatch, err := table.MayHavePrefix(v.version.runs[runIndex].postingTables, filterKey, v.allowFilterRead)
	return mayMatch, ClassifyReadError(err)
}

// ScanPostings visits the run's postings from start to before end, or in the reverse order. visit may use the view.
func (v *View) ScanPostings(runIndex int, c *table.Cursor, start, end []byte, isReverse bool, visit postings.Visitor) error {
	c.Open(v.version.runs[runIndex].postingTables, table.Selection{})
	first, limit := protocol.ViewKey(start), protocol.ViewKey(end)
	for isValid := isReverse && c.SeekBefore(limit) || !isReverse && c.Seek(first); isValid; isValid = c.Next() {
		if key, value, _ := c.GetRecord(); key < first || key >= limit || !visit(viewBytes(key), value) {
			break
		}
	}
	return ClassifyReadError(c.Close())
}

// IsReplacedAfter reports whether a later run than the one at runIndex has a record of key.
func (v *View) IsReplacedAfter(runIndex int, key protocol.Key) (isReplaced bool, err error) {
	if runIndex == len(v.version.runs)-1 {
		return false, nil
	}
	probe := table.NewKeyProbe(key)
	v.locateProbe(&probe)
	for i := runIndex + 1; i < len(v.version.runs) && !isReplaced && err == nil; i++ {
		if isReplaced, err = v.mayMatch(i, &probe); isReplaced {
			var value []byte
			value, _, err = v.readValue(v.version.runs[i], key)
			isReplaced = value != nil
		}
	}
	return isReplaced, ClassifyReadError(err)
}

// VerifyPostings derives the postings of the shard's definitions from each run's documents again, and compares them with
// the stored ones. The builder replaces those that differ, and queries do not use them meanwhile.
func (v *View) VerifyPostings(ctx context.Context) (err error) {
	definitions, _ := v.store.getDefinitions(v.version.state.Shard)
	for _, r := range v.version.runs {
		var built postings.Definitions
		for _, definition := range definitions {
			if r.findSummary(definition.ID) != nil {
				built = append(built, definition)
			}
		}
		if len(built) == 0 {
			continue
		}
		if areEqual, readError := v.comparePostings(ctx, r, built); readError != nil {
			return readError
		} else if !areEqual {
			r.hasInvalidPostings.Store(true)
			v.store.SignalDefinitions()
			err = fmt.Errorf("run with LastSeqNo=%d: %w", r.LastSeqNo, ErrPostingsDiffer)
		}
	}
	return err
}

func (v *View) comparePostings(ctx context.Context, r *run, definitions postings.Definitions) (areEqual bool, err error) {
	job := background.StartJob(ctx, background.PriorityNormal, nil)
	defer job.Finish()
	var difference uint64
	encoder := postings.NewEncoder(definitions)
	err = v.visitUnexpired(r, func(key protocol.Key, value []byte, _ uint64) error {
		document, err := DecodeValue(key, value)
		if err == nil {
			encoder.EncodeDocument(&document, func(key, value []byte) { difference += xxh3.HashSeed(value, xxh3.Hash(key)) })
		}
		return cmp.Or(err, job.AddRecord(len(key)+len(value)))
	})
	if err != nil {
		return false, err
	}
	err = v.mergeRuns([]*run{newPostingRun(r.postingTables)}, Range{IsSequential: true}, func(key protocol.Key, value []byte, _ *LargeValue) bool {
		isOmitted := postings.IsPostingKey(key) && definitions.Find(postings.GetID(viewBytes(key))) == nil
		if !isOmitted && postings.PeekSeqNo(value) > v.version.state.ExpiryHorizon {
			difference -= xxh3.HashSeed(value, xxh3.HashString(string(key)))
		}
		return job.AddRecord(len(key)+len(value)) == nil
	})
	return difference == 0, cmp.Or(err, ctx.Err())
}
