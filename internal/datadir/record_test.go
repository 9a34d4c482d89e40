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
