package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRecordsAndReadsHoldWholeGroups(t *testing.T) {
	const groupLength = 7
	f := openFixture(t, newTestOptions(vfs.NewMem()), nil)
	entries := newEntries(1, 1, 1, 200*groupLength)
	for i := range entries {
		entries[i].ContinuesGroup = i%groupLength != groupLength-1
	}
	var encoder Log
	encoder.bufferEntries(recordHeader{kind: kindReplace}, entries)
	records, recordCount := encoder.pending, 0
	for ; len(records) > 0; recordCount++ {
		header, _ := parseHeader(records)
		if header.entryCount%groupLength != 0 {
			t.Fatalf("record %d has %d entries, expected a multiple of %d", recordCount, header.entryCount, groupLength)
		}
		records = records[header.getRecordSize():]
	}
	if recordCount < 2 {
		t.Fatalf("the append has %d records, expected several", recordCount)
	}
	f.Append(101, 1, entries, 0)
	f.syncLog()
	for _, maxBytes := range []int{1, 1000, 200_000} {
		read, err := f.Read(1, groupLength+1, maxBytes)
		if err != nil || len(read)%groupLength != 0 {
			t.Fatalf("maxBytes=%d: got %d entries and error %v, expected a multiple of %d", maxBytes, len(read), err, groupLength)
		}
	}
}
