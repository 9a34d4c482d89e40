package transfer

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// BenchmarkFirstPass times a new consumer of 60 shards that each exceed a page.
func BenchmarkFirstPass(b *testing.B) {
	const documentCount = 1_200_000
	cluster := testcluster.Start(b, devcluster.Options{NodeCount: 3, ControllerCount: 1})
	cluster.RequireIndex("scans", 60, 0)
	fillIndex(cluster, "scans", 0, documentCount)
	cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "")
	for range 3 {
		command := exec.Command(testcluster.GetExecutable(b), "changes", joinURLs(cluster), "--index=scans", "--cursor-file", filepath.Join(b.TempDir(), "cursor"))
		startTime, startSeconds := time.Now(), getNodeCPUSeconds(cluster)
		cluster.RequireNoError(command.Run())
		fmt.Printf("%.0f changes/s, %.2f us of node CPU each\n", documentCount/time.Since(startTime).Seconds(), 1e6*(getNodeCPUSeconds(cluster)-startSeconds)/documentCount)
	}
}
