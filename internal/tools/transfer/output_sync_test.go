package transfer

import (
	"os"
	"path/filepath"
	"testing"

	"syncset/internal/datadir"
	"syncset/internal/testutil"
)

func TestCursorIsSavedAfterTheDirectoryOfTheOutput(t *testing.T) {
	outputDirectory := t.TempDir()
	output, err := os.Create(filepath.Join(outputDirectory, "scans.jsonl"))
	testutil.RequireNoError(t, err)
	defer output.Close()
	reader := &changeReader{options: ChangesOptions{CursorPath: filepath.Join(t.TempDir(), "cursor")}, output: output, cursors: map[string]string{"0": "cursor"}}
	testutil.RequireSyncs(t, &datadir.FileSystem, reader.saveCursors, outputDirectory)
}
