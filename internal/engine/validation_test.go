package engine

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
)

func TestChecksumFindsCorruptionBehindTheBlockCache(t *testing.T) {
	original, m := createClosedStore(t)
	path := listTablePaths(t, original)[0]
	size := len(getFileContents(t, original, path))
	for _, offset := range []int{10, size / 2, size - 200, size - 1} {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		e, position := openTestEngine(t, disk, 0), m.log[len(m.log)-1].Position
		requestChecksum := func() error {
			position.SeqNo++
			e.Apply(1, []protocol.Entry{{Position: position, Operation: protocol.OperationChecksum}})
			_, _, err := e.WaitForChecksum(t.Context(), 1, position.SeqNo)
			return err
		}
		e.waitForFilters(t, 1)
		requireNoError(t, requestChecksum())
		getFileContents(t, disk, path)[offset] ^= 1
		if err := requestChecksum(); !errors.Is(err, ErrDamagedCopy) {
			t.Fatalf("offset=%d: WaitForChecksum returned %v, expected ErrDamagedCopy", offset, err)
		}
		requireEqual(t, "damaged copies", e.getDamaged(), []protocol.CopyID{1})
		requireNoError(t, e.Close())
	}
}

// The bytes that no block's checksum covers are at the end of a table, so the stride is 1 there.
func TestChecksumAndScrubFindEveryFlipThatATransferRejects(t *testing.T) {
	const tailSize, stride = 64, 29
	original, m := createClosedStore(t)
	path := listTablePaths(t, original)[0]
	size := len(getFileContents(t, original, path))
	checks := map[string]func(e *testEngine) error{
		"ValidateCopy": func(e *testEngine) error {
			return e.ValidateCopy(t.Context(), 1, func(int) error { return nil })
		},
		"WaitForChecksum": func(e *testEngine) error {
			position := m.log[len(m.log)-1].Position
			position.SeqNo++
			e.Apply(1, []protocol.Entry{{Position: position, Operation: protocol.OperationChecksum}})
			_, _, err := e.WaitForChecksum(t.Context(), 1, position.SeqNo)
			return err
		},
	}
	for offset := range size {
		if offset%stride != 0 && offset < size-tailSize {
			continue
		}
		for name, runCheck := range checks {
			disk := original.CrashClone(vfs.CrashCloneCfg{})
			e := openTestEngine(t, disk, 0)
			e.waitForFilters(t, 1)
			getFileContents(t, disk, path)[offset] ^= 1 << (offset % 8)
			view := e.store.OpenView(1)
			if view.ListTables()[0].CopyTo(io.Discard) == nil {
				t.Errorf("offset=%d of size=%d: CopyTo returned nil, expected an error", offset, size)
			}
			view.Close()
			if err := runCheck(e); !errors.Is(err, ErrDamagedCopy) || !e.ListCopies()[1] {
				t.Errorf("offset=%d of size=%d: %s returned %v, expected ErrDamagedCopy and a damaged copy", offset, size, name, err)
			}
			requireNoError(t, e.Close())
		}
	}
}

// A table's footer has no checksum.
func TestCorruptFooterDamagesOnlyItsCopy(t *testing.T) {
	const footerSize = 53
	original, m := createClosedStore(t)
	path := listTablePaths(t, original)[0]
	size := len(getFileContents(t, original, path))
	for offset := size - footerSize; offset < size; offset++ {
		for _, mask := range []byte{1, 2, 4, 5, 6, 7, 8, 16, 32, 64, 128} { // 5 to 7 give older versions.
			disk := original.CrashClone(vfs.CrashCloneCfg{})
			getFileContents(t, disk, path)[offset] ^= mask
			e := openTestEngine(t, disk, 0)
			if _, err := e.Read(1, &protocol.Read{Kind: protocol.ReadExport, Limit: uint32(len(m.log))}); !errors.Is(err, ErrDamagedCopy) {
				m.checkContents(t, e, 1)
			}
			requireEqual(t, "damage flag of the other copy", e.storedCopies[1].IsDamaged, false)
			requireNoError(t, e.Close())
		}
	}
}
