package engine

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
)

const (
	// A ChecksumSum is computed in up to maxKeyRangeCount ranges, by up to maxHasherCount goroutines.
	maxKeyRangeCount = 64
	maxHasherCount   = 8
	// minKeyRangeSize, in stored bytes, keeps the seeks of a range cheap beside its scan.
	minKeyRangeSize = 32 << 20
)

// computeChecksum hashes what reads would return, and also checks the bytes that they would not use.
func (v *view) computeChecksum(ctx context.Context, kind uint64) (hash, documentCount uint64, err error) {
	if err := v.tables.ValidateUnscanned(ctx); err != nil {
		return 0, 0, v.engine.handleReadError(v.copyID, err)
	}
	v.sortBuffers("")
	if kind == protocol.ChecksumSum {
		return v.sumRecordHashes(ctx)
	}
	hasher := xxh3.New()
	documentCount, err = v.encodeRange(ctx, v.tables, "", "", func(record []byte) {
		_, _ = hasher.Write(record) // A hasher never fails.
	})
	return hasher.Sum64(), documentCount, err
}

// encodeRange passes on each record above after and, unless end is empty, through end. It counts the live ones.
func (v *view) encodeRange(ctx context.Context, tables *storage.View, after, end protocol.Key, consume func(record []byte)) (documentCount uint64, err error) {
	var record []byte
	recordCount := 0
	err = v.mergeRecords(tables, storage.Range{After: after, IsSequential: true}, func(document *protocol.Document, value []byte) bool {
		if end != "" && document.Key > end {
			return false
		}
		if recordCount++; document.IsLive {
			documentCount++
		}
		record = append(appendRecordHeader(record[:0], document.Key, value), value...)
		consume(record)
		return recordCount%cancellationInterval != 0 || ctx.Err() == nil
	})
	return documentCount, cmp.Or(err, ctx.Err())
}

// sumRecordHashes scans key ranges in parallel. The sum depends neither on the ranges nor on the tables.
func (v *view) sumRecordHashes(ctx context.Context) (hash, documentCount uint64, err error) {
	var totalHash, totalCount atomic.Uint64
	hashers, ctx := errgroup.WithContext(ctx)
	hashers.SetLimit(min(max(runtime.NumCPU()*3/4, 1), maxHasherCount))
	bounds := v.selectRangeBounds()
	for i := range len(bounds) - 1 {
		hashers.Go(func() error {
			tables := v.tables
			if len(bounds) > 2 {
				tables = v.tables.TryDuplicate()
				defer tables.Close()
			}
			var sum uint64
			count, err := v.encodeRange(ctx, tables, bounds[i], bounds[i+1], func(record []byte) { sum += xxh3.Hash(record) })
			totalHash.Add(sum)
			totalCount.Add(count)
			return err
		})
	}
	err = hashers.Wait()
	return totalHash.Load(), totalCount.Load(), err
}

// selectRangeBounds returns ascending keys between two empty ones. A view of the database gets one
// range, because TryDuplicate can fail for it.
func (v *view) selectRangeBounds() []protocol.Key {
	if runs := v.tables.GetManifest().Runs; len(runs) > 0 && runs[0].IsExternal {
		return []protocol.Key{"", ""}
	}
	var keys []protocol.Key
	var totalSize int64
	for _, t := range v.tables.ListTables() {
		keys, totalSize = append(keys, protocol.ViewKey(t.LastKey)), totalSize+t.Size
	}
	slices.Sort(keys)
	bounds, rangeCount := []protocol.Key{""}, int(min(totalSize/v.engine.options.minKeyRangeSize, maxKeyRangeCount))
	for i := 1; i < rangeCount; i++ {
		bounds = append(bounds, keys[i*len(keys)/rangeCount])
	}
	return append(slices.Compact(bounds), "")
}
