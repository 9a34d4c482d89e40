package engine

import (
	"bytes"
	"testing"

	"syncset/internal/core/protocol"
)

// Release 0.4.0 deletes the tables of postings as unlisted, after which a manifest that has them would be damaged.
func TestRestoreKeepsPostingsOnlyForAnIndexWithDefinitions(t *testing.T) {
	original, m, _ := openIndexedEngine(t, "order")
	original.Apply(1, m.appendWrite(protocol.NewKey("", "1"), []byte(`{"order":"o1"}`)))
	original.flushThrough(t, 1, m.getSeqNo())
	snapshot, err := original.OpenSnapshot(1)
	requireNoError(t, err)
	defer snapshot.Close()
	for expectedCount, entries := range [][]string{nil, {"order"}} {
		restored, _, source := openIndexedEngine(t, entries...)
		if entries == nil {
			source.definitions.Store(nil) // Unknown definitions keep the builder from removing the postings.
		}
		tables, err := restored.ListUnstagedTables(1, snapshot.Manifest)
		requireNoError(t, err)
		for i, info := range tables {
			var file bytes.Buffer
			requireNoError(t, snapshot.WriteTable(i, &file))
			requireNoError(t, restored.StageTable(1, info, &file))
		}
		_, err = restored.InstallStaged(1, snapshot.Manifest, &bytes.Buffer{})
		requireNoError(t, err)
		installed := restored.getPostings(t)[0]
		requireEqual(t, "tables and summaries of postings", []int{len(installed.Tables), len(installed.Summaries)}, []int{expectedCount, expectedCount})
		requireEqual(t, "staged bytes", restored.GetStagedSizes(1).GetTotal(), 0)
		m.checkContents(t, restored, 1)
	}
}
