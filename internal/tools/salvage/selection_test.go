package salvage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/wal"
)

const testRecoveryTerm = 1 << 26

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

// exportAfterRecovery salvages a kept copy and a current one, and returns the lines of the id "x" as "STATE MAX_PRIMARY_TERM/MAX_SEQ_NO".
func exportAfterRecovery(t *testing.T, keptWrites, followedWrites []string) (lines []string) {
	const keptCopyID, followedCopyID = 1, 2
	directory := t.TempDir()
	log, _, err := wal.Open(wal.Options{Directory: filepath.Join(directory, "log")}, nil)
	requireNoError(t, err)
	e := openEngine(t, directory)
	for copyID, writes := range map[protocol.CopyID][]string{keptCopyID: keptWrites, followedCopyID: followedWrites} {
		entries := buildEntries(t, writes)
		log.Append(testShard, copyID, entries, entries[len(entries)-1].SeqNo)
		e.CreateCopy(testShard, copyID)
		e.Apply(copyID, entries)
	}
	requireNoError(t, errors.Join(log.Close(), e.Close()))
	saveState(t, directory, &protocol.StateDelta{
		Shards: []*protocol.Shard{{
			Id: testShard, PrimaryTerm: testRecoveryTerm, HistoryId: testRecoveryTerm, LastKeptCopyId: followedCopyID, InSync: []*protocol.Copy{{Id: followedCopyID}},
		}},
		IdentifierGaps: []*protocol.IdentifierGap{{FirstNewId: testRecoveryTerm}},
	})
	var output bytes.Buffer
	_, err = Export(t.Context(), []string{directory}, testShard, &output)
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
			if lines := exportAfterRecovery(t, c.kept, c.followed); !slices.Equal(lines, c.expected) {
				t.Errorf("the lines are %q, expected %q", lines, c.expected)
			}
		})
	}
}

func TestLineReplacesARecordOnlyIfBothHistoriesHaveIt(t *testing.T) {
	runRecoveryCases(t, map[string]recoveryCase{
		"update":          {[]string{"2 x 1 a", "2 x 2 b"}, []string{"2 x 1 a"}, []string{"b 2/0"}},
		"deletion":        {[]string{"2 x 1 a", "3 x 2 deleted"}, []string{"2 x 1 a"}, []string{"deleted 2/0"}},
		"recreation":      {[]string{"2 x 1 deleted", "2 x 2 b"}, []string{"2 x 1 deleted"}, []string{"b 2/0"}},
		"other source":    {[]string{"2 x 1 a", "2 y 1 a", "2 x 2 b"}, []string{"2 x 1 c", "2 y 1 a"}, []string{"b 1/-1"}},
		"other position":  {[]string{"2 x 1 a", "3 x 2 b"}, []string{"2 y 1 a", "2 x 1 a"}, []string{"b 1/-1"}},
		"changed in both": {[]string{"2 x 1 a", "3 x 2 b"}, []string{"2 x 1 a", "2 x 2 c"}, []string{"b 1/-1"}},
	})
}

func TestKeyThatTwoHistoriesChangedHasALineForEach(t *testing.T) {
	runRecoveryCases(t, map[string]recoveryCase{
		"higher followed position": {[]string{"2 x 1 a"}, []string{"3 x 1 b"}, []string{"b 1/-1", "a 1/-1"}},
		"kept deletion":            {[]string{"2 x 1 deleted"}, []string{"3 x 1 b"}, []string{"b 1/-1", "deleted 1/-1"}},
		"write after the recovery": {[]string{"2 x 1 a"}, []string{"67108864 x 1 b"}, []string{"b 67108864/", "a 1/-1"}},
		"higher followed version":  {[]string{"3 x 1 a"}, []string{"2 x 5 b"}, []string{"a 1/-1", "b 1/-1"}},
		"equal later record":       {[]string{"2 x 1 a", "2 y 1 a"}, []string{"2 x 1 b", "2 y 1 a"}, []string{"b 1/-1", "a 1/-1"}},
		"equal sources":            {[]string{"2 x 1 a"}, []string{"3 x 1 a"}, []string{"a 1/-1"}},
		"timestamps":               {[]string{"2 x 1800000001 a"}, []string{"3 x 1800000002 b"}, []string{"b 1/-1"}},
		"common record":            {[]string{"2 x 1 a"}, []string{"2 x 1 a", "3 x 2 b"}, []string{"b 1/-1"}},
		// A merge has removed the followed copy's first record of x, for which z stands in.
		"common prefix":     {[]string{"2 x 1 a", "2 y 1 a"}, []string{"2 z 1 a", "2 y 1 a", "3 x 2 b"}, []string{"b 1/-1"}},
		"common first term": {[]string{"1 x 1 a"}, []string{"1 z 1 a", "3 x 2 b"}, []string{"b 1/0"}},
	})
}
