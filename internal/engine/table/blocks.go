package table

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
)

// canceledContext keeps the block cache from waiting for another goroutine's read of a block.
var canceledContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// disabledTracer is required by block.Reader, which consults it after a slow read. It never logs.
type disabledTracer struct{ pebble.Logger }

func (disabledTracer) Eventf(context.Context, string, ...any) {}
func (disabledTracer) IsTracingEnabled(context.Context) bool  { return false }

// pageCacheReader implements objstorage.ReadHandle without waiting for the disk.
type pageCacheReader struct{ descriptor uintptr }

func (r *pageCacheReader) ReadAt(_ context.Context, data []byte, offset int64) error {
	if !readPageCache(r.descriptor, data, offset) {
		return ErrNotCached
	}
	return nil
}

func (*pageCacheReader) Close() error                                 { return nil }
func (*pageCacheReader) SetupForCompaction()                          {}
func (*pageCacheReader) RecordCacheHit(context.Context, int64, int64) {}

func skipMetadata(*block.Metadata, []byte) error {
	return nil
}

// readIndexBlock uses the block cache, unless pool is set.
func (r *sharedReader) readIndexBlock(handle block.Handle, pool *block.BufferPool, isMemoryOnly bool) (block.BufferHandle, error) {
	if !isMemoryOnly {
		return r.blocks.Read(context.Background(), block.ReadEnv{BufferPool: pool}, nil, handle, blockkind.SSTableIndex, skipMetadata)
	}
	data, err := r.blocks.Read(canceledContext, block.ReadEnv{}, &r.pageCache, handle, blockkind.SSTableIndex, skipMetadata)
	if errors.Is(err, context.Canceled) {
		err = ErrNotCached
	}
	return data, err
}

// readDataBlock fills data, which has the size of the block and its trailer. It bypasses the block cache: the page cache has the
// same bytes, and chunks would displace the index blocks.
func (r *sharedReader) readDataBlock(handle block.Handle, data []byte, isMemoryOnly bool) (err error) {
	if isMemoryOnly {
		err = r.pageCache.ReadAt(context.Background(), data, int64(handle.Offset))
	} else {
		err = r.blocks.Readable().ReadAt(context.Background(), data, int64(handle.Offset))
	}
	if err != nil {
		return err
	}
	// After a mismatch, block.ValidateChecksum searches for the flipped bit, which takes minutes for a large block.
	checksummer, trailer := block.Checksummer{Type: r.blocks.ChecksumType()}, data[handle.Length:]
	if checksummer.Checksum(data[:handle.Length], trailer[0]) != binary.LittleEndian.Uint32(trailer[1:]) {
		return fmt.Errorf("checksum mismatch in the block at offset=%d", handle.Offset)
	}
	return nil
}
