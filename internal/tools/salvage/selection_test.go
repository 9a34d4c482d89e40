package salvage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/wal"
)

const (
	testRecoveryTerm               = 1 << 26
	followedCopyID, followedNodeID = 2, 10
)

// buildEntries parses writes of the form "TERM ID VERSION STATE". The state "deleted" is a deletion.
func buildEntries(t *testing.T, writes []string) (entries []protocol.Entry) {
	entries = []protocol.Entry{{Position: protocol.Position{Term: 1, SeqNo: 1}}} // The first primary's no-op entry.
	for i, write := range writes {
		var id, state string
		entry := protocol.Entry{Position: protocol.Position{SeqNo: uint64(i) + protocol.FirstWriteSeqNo}, Operation: protocol.OperationDelete}
		_, err := fmt.Sscan(write, &entry.Term, &id, &entry.Version, &state)
		requireNoError(t, err)
		if entry.Key = protocol.NewKey("", id); state != "deleted" {
			entry.Operation, entry.Source = protocol.OperationCreate, fmt.Appendf(nil, `{"state":%q}`, state)
		}
		entries = append(entries, entry)
	}
	return entries
}

// exportAfterRecovery salvages a current copy and the kept ones, and returns the lines of the id "x" as "STATE MAX_PRIMARY_TERM/MAX_SEQ_NO".
func exportAfterRecovery(t *testing.T, keptWrites, followedWrites, secondKeptWrites []string) []string {
	return exportKey(t, createRecoveredNode(t, followedNodeID, map[protocol.CopyID][]string{1: keptWrites, followedCopyID: followedWrites, 3: secondKeptWrites}))
}

func createRecoveredNode(t *testing.T, nodeID protocol.NodeID, copies map[protocol.CopyID][]string) string {
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, "node.json"), fmt.Appendf(nil, `{"node_id":%d}`, nodeID), 0o600))
	log, _, err := wal.Open(wal.Options{Directory: filepath.Join(directory, "log")}, nil)
	requireNoError(t, err)
	e := openEngine(t, directory)
	for copyID, writes := range copies {
		entries := buildEntries(t, writes)
		log.Append(testShard, copyID, entries, entries[len(entries)-1].SeqNo)
		e.CreateCopy(testShard, copyID)
		e.Apply(copyID, entries)
	}
	requireNoError(t, errors.Join(log.Close(), e.Close()))
	saveState(t, directory, &protocol.StateDelta{
		Shards: []*protocol.Shard{{
			Id: testShard, PrimaryTerm: testRecoveryTerm, HistoryId: testRecoveryTerm, LastKeptCopyId: 3, InSync: []*protocol.Copy{{Id: followedCopyID, NodeId: followedNodeID}},
		}},
		IdentifierGaps: []*protocol.IdentifierGap{{FirstNewId: testRecoveryTerm}},
	})
	return directory
}

func exportKey(t *testing.T, directories ...string) (lines []string) {
	var output bytes.Buffer
	_, err := Export(t.Context(), directories, testShard, &output)
	requireNoError(t, err)
	for line := range strings.Lines(output.String()) {
		if fields := gjson.GetMany(line, "_id", "_source.state", "_max_primary_term", "_max_seq_no"); fields[0].Str == "x" {
			lines = append(lines, fmt.Sprintf("%s %s/%s", cmp.Or(fields[1].Str, "deleted"), fields[2].Raw, fields[3].Raw))
		}
	}
	return lines
}

type recoveryCase struct{ kept, followed, expected []string }

func runRecoveryCases(t *testing.T, cases map[string]recoveryCase) {
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			if lines := exportAfterRecovery(t, c.kept, c.followed, nil); !slices.Equal(lines, c.expected) {
				t.Errorf("the lines are %q, expected %q", lines, c.expected)
			}
		})
	}
}

// Two histories can issue the same term and receive equal writes, so an identical record is no proof of a common write.
func TestLineReplacesNoRecordAfterTheFirstTerm(t *testing.T) {
	runRecoveryCases(t, map[string]recoveryCase{
		"update":          {[]string{"2 x 1 a", "2 x 2 b"}, []string{"2 x 1 a"}, []string{"b 1/-1"}},
		"deletion":        {[]string{"2 x 1 a", "3 x 2 deleted"}, []string{"2 x 1 a"}, []string{"deleted 1/-1"}},
		"recreation":      {[]string{"2 x 1 deleted", "2 x 2 b"}, []string{"2 x 1 deleted"}, []string{"b 1/-1"}},
		"other source":    {[]string{"2 x 1 a", "2 y 1 a", "2 x 2 b"}, []string{"2 x 1 c", "2 y 1 a"}, []string{"b 1/-1"}},
		"other position":  {[]string{"2 x 1 a", "3 x 2 b"}, []string{"2 y 1 a", "2 x 1 a"}, []string{"b 1/-1"}},
		"changed in both": {[]string{"2 x 1 a", "3 x 2 b"}, []string{"2 x 1 a", "2 x 2 c"}, []string{"b 1/-1"}},
	})
}

func TestKeyThatTwoHistoriesChangedHasALineForEach(t *testing.T) {
	runRecoveryCases(t, map[string]recoveryCase{
		"higher followed position": {[]string{"2 x 1 a"}, []string{"3 x 1 b"}, []string{"b 1/-1", "a 1/-1"}},
		"kept deletion":            {[]string{"2 x 1 deleted"}, []string{"3 x 1 b"}, []string{"b 1/-1", "deleted 1/-1"}},
		"write after the recovery": {[]string{"2 x 1 a"}, []string{"67108864 x 1 b"}, []string{"b 67108864/0", "a 1/-1"}},
		"higher followed version":  {[]string{"3 x 1 a"}, []string{"2 x 5 b"}, []string{"a 1/-1", "b 1/-1"}},
		"lowered version":          {[]string{"2 x 5 a", "2 x 1 b"}, []string{"2 x 5 a"}, []string{"b 1/-1", "a 1/-1"}},
		"equal later record":       {[]string{"2 x 1 a", "2 y 1 a"}, []string{"2 x 1 b", "2 y 1 a"}, []string{"b 1/-1", "a 1/-1"}},
		"equal sources":            {[]string{"2 x 1 a"}, []string{"3 x 1 a"}, []string{"a 1/-1"}},
		"timestamps":               {[]string{"2 x 1800000001 a"}, []string{"3 x 1800000002 b"}, []string{"b 1/-1"}},
		"common record":            {[]string{"2 x 1 a"}, []string{"2 x 1 a", "3 x 2 b"}, []string{"b 1/-1"}},
		// A merge has removed the followed copy's first record of x, for which z stands in.
		"common prefix":     {[]string{"2 x 1 a", "2 y 1 a"}, []string{"2 z 1 a", "2 y 1 a", "3 x 2 b"}, []string{"b 1/-1"}},
		"common first term": {[]string{"1 x 1 a"}, []string{"1 z 1 a", "3 x 2 b"}, []string{"b 1/0"}},
	})
}

func TestEachKeptHistoryHasALine(t *testing.T) {
	for name, c := range map[string]struct{ kept, followed, secondKept, expected []string }{
		"two histories":           {[]string{"2 x 1 a"}, nil, []string{"3 x 1 b"}, []string{"b 1/-1", "a 1/-1"}},
		"followed history's copy": {[]string{"2 x 1 a"}, []string{"3 x 1 b"}, []string{"3 x 1 b"}, []string{"b 1/-1", "a 1/-1"}},
		"one history":             {[]string{"2 x 1 a"}, nil, []string{"2 x 1 a", "3 x 2 b"}, []string{"b 1/-1"}},
	} {
		if lines := exportAfterRecovery(t, c.kept, c.followed, c.secondKept); !slices.Equal(lines, c.expected) {
			t.Errorf("%s: the lines are %q, expected %q", name, lines, c.expected)
		}
	}
}

func TestCopyWithTheFollowedIDOnAnotherNodeIsKept(t *testing.T) {
	followed := createRecoveredNode(t, followedNodeID, map[protocol.CopyID][]string{followedCopyID: {"2 x 1 c"}})
	rebuilt := createRecoveredNode(t, followedNodeID+1, map[protocol.CopyID][]string{followedCopyID: {"2 y 1 a", "2 x 1 a"}})
	kept := createRecoveredNode(t, followedNodeID+2, map[protocol.CopyID][]string{1: {"2 y 1 a", "2 x 1 a", "2 x 2 b"}})
	if lines, expected := exportKey(t, followed, rebuilt, kept), []string{"b 1/-1"}; !slices.Equal(lines, expected) {
		t.Errorf("the lines are %q, expected %q, which replaces no write of term 2", lines, expected)
	}
	followed = createRecoveredNode(t, followedNodeID, map[protocol.CopyID][]string{followedCopyID: {"3 x 1 c"}})
	if lines, expected := exportKey(t, followed, rebuilt), []string{"c 1/-1", "a 1/-1"}; !slices.Equal(lines, expected) {
		t.Errorf("the lines are %q, expected %q, one for each history", lines, expected)
	}
}

// A later term may have replaced the entry at a seq_no of which the current copy has no record.
func TestUncommittedEntryReplacesNoCommonRecord(t *testing.T) {
	for _, term := range []string{"1", "2"} {
		common := term + " x 1 a"
		directory := createRecoveredNode(t, followedNodeID, map[protocol.CopyID][]string{1: {common}, followedCopyID: {common}})
		log, _, err := wal.Open(wal.Options{Directory: filepath.Join(directory, "log")}, nil)
		requireNoError(t, err)
		log.Append(testShard, 1, buildEntries(t, []string{common, term + " x 2 deleted"}), protocol.FirstWriteSeqNo)
		requireNoError(t, log.Close())
		if lines, expected := exportKey(t, directory), []string{"deleted 1/-1"}; !slices.Equal(lines, expected) {
			t.Errorf("term=%s: the lines are %q, expected %q", term, lines, expected)
		}
	}
}
