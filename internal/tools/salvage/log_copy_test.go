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

func TestEntryThatAnUnverifiedPrimaryReplacedIsUnconfirmedBesideALogCopy(t *testing.T) {
	deposed, entries := createCopy(t, parseEntries("term1 +a -a"), 2, &protocol.Shard{PrimaryTerm: 1}), parseEntries("term1 +a term2 +b")
	logDirectory := createCopy(t, entries[:1], 1, &protocol.Shard{PrimaryTerm: 2, UnverifiedTerm: 2})
	log, _, err := wal.Open(wal.Options{Directory: filepath.Join(logDirectory, "log")}, nil)
	requireNoError(t, err)
	log.CreateLogCopy(testShard, 2, lineage.Lineage{}.AppendEntries(entries[:3]))
	log.Append(testShard, 2, entries[3:], 4)
	requireNoError(t, log.Close())
	assertRecords(t, "+a -a? +b", deposed, logDirectory)
}

func TestDocumentsThatALogCopyHasExpiredAreOmitted(t *testing.T) {
	entries := parseEntries("term1 +a +b expire +c expire")
	const startSeqNo, committedSeqNo = 2, 5
	logDirectory := createCopy(t, entries[:1], 1, &protocol.Shard{PrimaryTerm: 1})
	log, _, err := wal.Open(wal.Options{Directory: filepath.Join(logDirectory, "log")}, nil)
	requireNoError(t, err)
	log.CreateLogCopy(testShard, 2, lineage.Lineage{}.AppendEntries(entries[:startSeqNo]))
	log.Append(testShard, 2, entries[startSeqNo:], committedSeqNo)
	requireNoError(t, log.Close())
	assertRecords(t, "+c", createCopy(t, entries[:startSeqNo], startSeqNo, &protocol.Shard{PrimaryTerm: 1}), logDirectory)
}

func TestExpiryAfterAGapInTheLogCounts(t *testing.T) {
	entries := parseEntries("term1 +a +lost +b expire +c")
	directory := createCopy(t, entries[:2], 2, &protocol.Shard{PrimaryTerm: 1})
	log, _, err := wal.Open(wal.Options{Directory: filepath.Join(directory, "log")}, nil)
	requireNoError(t, err)
	log.Append(testShard, 1, entries[3:], uint64(len(entries)))
	requireNoError(t, log.Close())
	assertRecords(t, "+c", directory)
}
