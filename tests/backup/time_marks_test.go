package backup

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/core/timeline"
	"syncset/internal/engine/storage"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// readTimelines returns those of the flushed copies in dataDirectory.
func readTimelines(dataDirectory string) map[protocol.ShardID]*timeline.Timeline {
	timelines := map[protocol.ShardID]*timeline.Timeline{}
	paths, _ := filepath.Glob(filepath.Join(dataDirectory, "engine", "*.manifest"))
	for _, path := range paths {
		encoded, _ := os.ReadFile(path) // ReadManifest fails too.
		if manifest, err := storage.ReadManifest(bytes.NewReader(encoded)); err == nil {
			timelines[manifest.Shard] = &manifest.Summary.Timeline
		}
	}
	return timelines
}

func TestRestoreKeepsTimeMarks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--repository-path", t.TempDir()}})
	node := cluster.GetNodes()[0]
	s := newSession(t, cluster, node)
	s.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": "."}}`)
	s.requireStatus(200, "PUT /scans", `{"settings": {"number_of_shards": 1, "number_of_replicas": 0, "retention": "1h"}}`)
	cluster.RequireGreen()
	var original *timeline.Timeline
	documentCount := 0
	testcluster.WaitUntil(t, func(context.Context) error {
		documentCount++
		s.requireStatus(201, fmt.Sprintf("PUT /scans/_doc/%d?timeout=60s", documentCount), "{}")
		s.requireStatus(200, "POST /scans/_forcemerge?flush=false", "") // It flushes the copy.
		if original = readTimelines(node.DataDirectory)[1]; original == nil || len(original.ListStamped()) < 2 {
			return fmt.Errorf("timeline=%+v, expected two stamped marks", original)
		}
		return nil
	})
	s.requireStatus(200, "PUT /_snapshot/backups/first?wait_for_completion=true", "")
	s.requireStatus(200, "POST /_snapshot/backups/first/_restore?wait_for_completion=true", formatRename("scans", "restored"))

	restored := readTimelines(node.DataDirectory)[2]
	if restored == nil || len(restored.ListMarks()) != len(original.ListMarks()) || len(restored.ListStamped()) < len(original.ListStamped()) {
		t.Fatalf("restored=%+v, expected the marks %+v", restored, original)
	}
	for i, mark := range restored.ListMarks() {
		expected := original.ListMarks()[i]
		if expected.Stamp = mark.Stamp; mark != expected { // A stamp is converted to the clock at the restore.
			t.Errorf("mark %d is %+v, expected %+v", i, mark, expected)
		}
	}
}
