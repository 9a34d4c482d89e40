package operations

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"syncset/internal/testutil"
	"syncset/tests/testcluster"
)

// startOutage returns a shard with three copies. The target is down, and lacks writes that the other nodes' logs no longer have.
// earlierSize is what those nodes have sent before.
func startOutage(t *testing.T) (f *rebuildFixture, earlierSize uint64) {
	testutil.SkipUnlessLong(t)
	f = startFilledShard(t, 2)
	_, replicas := f.RequireAllCopies("scans", 0)
	f.target = replicas[0]
	earlierSize = f.sumSentSizes() - f.getReport(f.target).SnapshotBytes
	f.target.Kill()
	f.writeBatches(40, 44)
	// The merge trims the log of the running nodes, although it reports the one that is down.
	f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge", "")
	return f, earlierSize
}

func (f *rebuildFixture) listTargetFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.target.DataDirectory, "engine", pattern))
	f.RequireNoError(err)
	return paths
}

func (f *rebuildFixture) waitUntilTargetHasOneCopy() {
	f.waitUntilNothingIsStaged()
	testcluster.WaitUntil(f.t, func(context.Context) error {
		if paths := f.listTargetFiles("*.manifest"); len(paths) != 1 {
			return fmt.Errorf("the node has %q, expected one copy", paths)
		}
		return nil
	})
}

// getRebuildReadSize returns the bytes of its own disk that the target has read for rebuilds.
func (f *rebuildFixture) getRebuildReadSize() uint64 {
	response, err := f.RequireClient(f.target).Send(f.t.Context(), http.MethodGet, "/metrics", nil)
	f.RequireNoError(err)
	match := regexp.MustCompile(`syncset_io_bytes_total\{purpose="rebuild_read"\} (\S+)`).FindSubmatch(response.Body)
	if match == nil {
		f.t.Fatalf("%s exports no syncset_io_bytes_total for rebuild_read", f.target.Name)
	}
	size, err := strconv.ParseFloat(string(match[1]), 64)
	f.RequireNoError(err)
	return uint64(size)
}

func TestReturningNodeReceivesAndReadsOnlyWhatItLacks(t *testing.T) {
	f, earlierSize := startOutage(t)
	f.RequireNoError(f.target.Start())
	f.RequireGreen()
	f.RequireEqualCopies()
	sentSize, readSize, copySize := f.sumSentSizes()-earlierSize, f.getRebuildReadSize(), f.getReport(f.primary).Copies[0].SizeBytes
	t.Logf("sentSize=%d and readSize=%d for copySize=%d", sentSize, readSize, copySize)
	if sentSize == 0 || sentSize > copySize*3/10 || readSize > copySize*3/10 {
		t.Error("expected a transfer that sends and reads at most 30% of the copy")
	}
	f.waitUntilTargetHasOneCopy()
	f.RequireEqualCopies()
}

// corruptLargestTable flips a bit on the stopped target, and returns the file's new contents.
func (f *rebuildFixture) corruptLargestTable() (corrupted []byte) {
	var largestPath string
	for _, path := range f.listTargetFiles("*.sst") {
		contents, err := os.ReadFile(path)
		if f.RequireNoError(err); len(contents) > len(corrupted) {
			corrupted, largestPath = contents, path
		}
	}
	corrupted[len(corrupted)/2] ^= 1
	f.RequireNoError(os.WriteFile(largestPath, corrupted, 0o600))
	return corrupted
}

// listCopiesWithTable returns the file name prefixes of the target's copies that have installed a table with these contents.
func (f *rebuildFixture) listCopiesWithTable(expected []byte) (copyNames []string) {
	for _, path := range f.listTargetFiles("*.sst") {
		copyName, suffix, _ := strings.Cut(filepath.Base(path), "-")
		if contents, _ := os.ReadFile(path); bytes.Equal(contents, expected) && !strings.Contains(suffix, "staged") { // The node may have deleted it.
			copyNames = append(copyNames, copyName)
		}
	}
	return copyNames
}

func TestCorruptedTableOfAReturningNodeIsReplaced(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestarted=", isRestarted), func(t *testing.T) {
			f, _ := startOutage(t)
			corrupted := f.corruptLargestTable()
			f.RequireNoError(f.target.Start())
			f.RequireGreen()
			// The outdated copy remains for at least 5 s, so the rebuild that verify causes could link the file again.
			holders, needsRestart := map[string]bool{}, isRestarted
			testcluster.WaitUntil(t, func(ctx context.Context) error {
				copyNames := f.listCopiesWithTable(corrupted)
				for _, name := range copyNames {
					holders[name] = true
				}
				if len(copyNames) == 0 || len(holders) > 2 {
					return nil
				}
				// A request can skip a copy that is out of sync, and a crash can precede the report of the damage.
				_, err := f.RequireClient(f.primary).Send(ctx, http.MethodPost, "/_syncset/verify", nil)
				if needsRestart {
					needsRestart = false
					f.target.Kill()
					f.RequireNoError(f.target.Start())
				}
				return errors.Join(err, fmt.Errorf("%q still have the corrupted table", copyNames))
			})
			if len(holders) > 2 {
				t.Fatalf("%v have had the corrupted table, expected only the outdated copy and its first replacement", holders)
			}
			f.RequireGreen()
			f.RequireEqualCopies()
			f.waitUntilTargetHasOneCopy()
		})
	}
}
