package salvage

import (
	"bytes"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/core/suffix"
	"syncset/internal/quarantine"
)

// saveSuffix quarantines the entries of text from the third on.
func saveSuffix(t *testing.T, directory, text string, class suffix.Class) {
	entries := parseEntries(text)
	saved := suffix.New(testShard, 1, entries[2:])
	saved.Class, saved.Lineage = class, lineage.Lineage{}.AppendEntries(entries)
	store, err := quarantine.Open(vfs.Default, directory, quarantine.DefaultMaxRoutineSize)
	requireNoError(t, err)
	requireNoError(t, store.Save([]*suffix.Suffix{saved}))
}

func TestQuarantinedWritesAreExportedAsUnconfirmed(t *testing.T) {
	directory := createCopy(t, parseEntries("term1 +a term2 +b"), 4, &protocol.Shard{PrimaryTerm: 2})
	saveSuffix(t, directory, "term1 +a -a +c", suffix.Unproven)
	saveSuffix(t, directory, "term1 +a +routine", suffix.Routine)
	assertRecords(t, "+a -a? +b +c?", directory)
	var output bytes.Buffer
	result, err := Export(t.Context(), []string{directory}, testShard, true, &output)
	if err != nil || result.CopyCount != 1 || result.SuffixCount != 2 || result.UnconfirmedCount != 3 || !strings.Contains(output.String(), `"routine"`) {
		t.Errorf("result=%+v, err=%v and output=%s, expected 1 copy, 2 suffixes and 3 unconfirmed lines", result, err, &output)
	}
}

func TestEntryThatAnUnverifiedPrimaryReplacedIsUnconfirmed(t *testing.T) {
	deposed := createCopy(t, parseEntries("term1 +a -a"), 2, &protocol.Shard{PrimaryTerm: 1})
	assertRecords(t, "+a -a? +b", deposed, createCopy(t, parseEntries("term1 +a term2 +b"), 4, &protocol.Shard{PrimaryTerm: 2, UnverifiedTerm: 2}))
}
