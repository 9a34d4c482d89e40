package salvage

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
)

// createInterruptedRebuild returns a directory whose empty copy has staged the tables of copy 1 in sourceDirectory.
func createInterruptedRebuild(t *testing.T, sourceDirectory string) string {
	directory := createCopy(t, parseEntries("term1"), 1, &protocol.Shard{PrimaryTerm: 1})
	source, target := openEngine(t, sourceDirectory), openEngine(t, directory)
	snapshot, err := source.OpenSnapshot(1)
	requireNoError(t, err)
	target.CreateCopy(testShard, 2)
	tables, err := target.ListUnstagedTables(2, snapshot.Manifest)
	requireNoError(t, err)
	for index, info := range tables {
		var content bytes.Buffer
		requireNoError(t, snapshot.WriteTable(index, &content))
		requireNoError(t, target.StageTable(2, info, &content))
	}
	snapshot.Close()
	requireNoError(t, source.Close())
	requireNoError(t, target.Close())
	return directory
}

func TestInterruptedRebuildRevivesNoPurgedDeletion(t *testing.T) {
	rebuild := createInterruptedRebuild(t, createCopy(t, parseEntries("term1 +a +b"), 3, &protocol.Shard{}))
	// The latest copy's tables lack b, as if a merge had dropped it together with its purged tombstone.
	latest := createCopy(t, parseEntries("term1 +a purge -c purge"), 5, &protocol.Shard{})
	assertRecords(t, "+a +b? -c", rebuild, latest)
	assertRecords(t, "+a? +b?", rebuild)
}

func TestPartialTableOfARebuildIsNoDamage(t *testing.T) {
	source := createCopy(t, parseEntries("term1 +a +b"), 3, &protocol.Shard{})
	rebuild := createInterruptedRebuild(t, source)
	paths, err := filepath.Glob(filepath.Join(rebuild, "engine", "*staged*"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("the staged tables are %v, expected one; err=%v", paths, err)
	}
	requireNoError(t, os.Truncate(paths[0], 20))
	requireNoError(t, os.Rename(paths[0], strings.TrimSuffix(paths[0], ".sst")+".partial.sst"))
	if lines, result := exportLines(t, rebuild, source); len(lines) != 2 || result.Skipped != nil {
		t.Errorf("lines=%v and Skipped=%v, expected two lines and no error", lines, result.Skipped)
	}
}
