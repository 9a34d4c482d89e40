package table

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
)

// SalvageEntries visits the entries in each intact data block of any sstable with row blocks, and returns the
// errors of the other blocks. An iterator would end at the first of those.
func SalvageEntries(fileSystem vfs.FS, path string, keyOrder *pebble.Comparer, visit func(key, value []byte) error) error {
	reader, err := openSSTable(fileSystem, path, keyOrder)
	if err != nil {
		return err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return fmt.Errorf("index of table %s: %w", path, err)
	}
	visitBlock := func(handle block.Handle) error {
		data, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.SSTableData,
			func(*block.Metadata, []byte) error { return nil })
		if err != nil {
			return err
		}
		defer data.Release()
		iterator, err := rowblk.NewIter(keyOrder.Compare, keyOrder.ComparePointSuffixes, keyOrder.Split, data.BlockData(), block.NoTransforms)
		if err != nil {
			return err
		}
		iterator.SetHasValuePrefix(true)
		for entry := iterator.First(); entry != nil; entry = iterator.Next() {
			if kind := entry.Kind(); kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete {
				err = errors.Join(err, visit(entry.K.UserKey, entry.InPlaceValue()))
			}
		}
		return err
	}
	for _, data := range layout.Data {
		if blockError := visitBlock(data.Handle); blockError != nil {
			err = errors.Join(err, fmt.Errorf("%d bytes at offset %d of table %s: %w", data.Length, data.Offset, path, blockError))
		}
	}
	return err
}

// SalvageRecords is SalvageEntries for the records of a table that Writer wrote.
func SalvageRecords(fileSystem vfs.FS, path string, visit func(key protocol.Key, value []byte) error) error {
	var chunk, key, value []byte
	return SalvageEntries(fileSystem, path, comparer, func(separator, stored []byte) (err error) {
		if len(separator) == 0 || separator[0] == filterTag {
			return nil
		}
		chunk, err = decompressChunk(chunk, stored)
		for remainder := chunk; err == nil && len(remainder) > 0; {
			if key, value, remainder, err = cutRecord(remainder, key); err == nil {
				err = visit(protocol.ViewKey(key), value)
			}
		}
		return err
	})
}
