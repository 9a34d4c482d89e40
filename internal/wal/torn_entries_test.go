package wal

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/testutil"
)

func TestOpenSavesTheReadableRecordsOfATornBatchBeforeItCutsThem(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	log := openFixture(t, newTestOptions(fileSystem), nil)
	synced := log.appendEntries(1, 1, 1, 1)
	log.syncLog()
	crashed := cloneSyncedFiles(fileSystem)
	lost, readable := log.appendEntries(1, 1, 2, 24), log.appendEntries(2, 1, 1, 2)
	log.syncLog()
	// Only the batch's second block has reached the disk.
	after := cloneSyncedFiles(fileSystem)
	for _, path := range listFiles(t, crashed, segmentSuffix) {
		written := getFileData(t, after, path)
		if offset := bytes.Index(written, lost[0].Source); offset >= 0 {
			secondBlock := offset&^(blockSize-1) + blockSize
			copy(getFileData(t, crashed, path)[secondBlock:], written[secondBlock:])
		}
	}

	options, errFull := newTestOptions(crashed), errors.New("full disk")
	options.SaveTornEntries = func([]TornEntries) error { return errFull }
	if _, _, err := Open(options, nil); !errors.Is(err, errFull) {
		t.Fatalf("Open returned %v, expected the error of SaveTornEntries", err)
	}
	var saved []TornEntries
	options.SaveTornEntries = func(torn []TornEntries) error {
		saved = append(saved, torn...)
		return nil
	}
	reopened := openFixture(t, options, nil)
	reopened.requireRecovered(1, synced, false)
	if len(saved) != 1 || saved[0].Copy != 2 {
		t.Fatalf("saved=%+v, expected the entries of copy 2", saved)
	}
	requireEntries(t, saved[0].Entries, readable)
	testutil.RequireNoError(t, reopened.closeLog())
	if openFixture(t, options, nil); len(saved) != 1 {
		t.Errorf("the next start saved %+v, expected nothing", saved[1:])
	}
}
