package salvage

import (
	"path/filepath"
	"testing"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/wal"
)

func TestLogCopyContinuesABaseCopy(t *testing.T) {
	entries := parseEntries("term1 +a +b -a +c +d")
	const startSeqNo, committedSeqNo = 3, 5
	baseDirectory := createCopy(t, entries[:startSeqNo], startSeqNo, &protocol.Shard{PrimaryTerm: 1})
	logDirectory := createCopy(t, entries[:1], 1, &protocol.Shard{PrimaryTerm: 1})
	log, _, err := wal.Open(wal.Options{Directory: filepath.Join(logDirectory, "log")}, nil)
	requireNoError(t, err)
	log.CreateLogCopy(testShard, 2, lineage.Lineage{}.AppendEntries(entries[:startSeqNo]))
	log.Append(testShard, 2, entries[startSeqNo:], committedSeqNo)
	requireNoError(t, log.Close())

	assertRecords(t, "+a +b", baseDirectory)
	assertRecords(t, "-a +b +c +d?", baseDirectory, logDirectory)
}
