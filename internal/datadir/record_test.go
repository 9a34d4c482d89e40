package datadir

import (
	"bytes"
	"os"
	"testing"

	"syncset/internal/testutil"
)

func TestRecordKeepsThePreviousValueAfterATornWrite(t *testing.T) {
	directory := t.TempDir()
	reopenRecord := func(expected []byte) *Record {
		t.Helper()
		record, value, err := OpenRecord(directory, "record")
		testutil.RequireNoError(t, err)
		if !bytes.Equal(value, expected) {
			t.Fatalf("value has %d bytes, expected the one with %d", len(value), len(expected))
		}
		return record
	}
	record, large := reopenRecord(nil), bytes.Repeat([]byte("x"), 3*minRecordFileSize)
	for _, value := range [][]byte{[]byte("first"), large, []byte("third"), large} {
		testutil.RequireNoError(t, record.Save(value))
		record = reopenRecord(value)
	}
	testutil.RequireNoError(t, writeAt(record.getPath(record.sequence), []byte("torn"), minRecordFileSize))
	record = reopenRecord([]byte("third"))
	testutil.RequireNoError(t, record.Save([]byte("fifth")))
	testutil.RequireNoError(t, os.Truncate(record.getPath(record.sequence), 1))
	reopenRecord([]byte("third"))
}

func TestRecordNeedsOnlyOneReadableFile(t *testing.T) {
	directory := t.TempDir()
	record, _, err := OpenRecord(directory, "record")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, record.Save([]byte("value")))
	for fileIndex, expected := range []string{"value", ""} {
		path := record.getPath(uint64(fileIndex))
		testutil.RequireNoError(t, os.Remove(path))
		testutil.RequireNoError(t, os.Mkdir(path, 0o700)) // Reading it fails.
		if _, value, err := OpenRecord(directory, "record"); string(value) != expected || (err != nil) != (expected == "") {
			t.Fatalf("with %d unreadable files: value=%q and err=%v, expected %q or else an error", fileIndex+1, value, err, expected)
		}
	}
}
