package faults

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"syncset/internal/tools/devcluster"
	"syncset/internal/wal"
	"syncset/tests/testcluster"
)

// modifyFiles rewrites the node's files that match pattern and are not empty. data
// excludes unused space, which its capacity includes.
func (f *fixture) modifyFiles(node *devcluster.Process, pattern string, modify func(data []byte, isNewest bool)) {
	f.t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
	f.RequireNoError(err)
	isNewest := true
	for _, path := range slices.Backward(paths) {
		content, err := os.ReadFile(path)
		f.RequireNoError(err)
		if data := wal.TrimUnusedSpace(content); len(data) > 0 {
			modify(data[:len(data):len(content)], isNewest)
			f.RequireNoError(os.WriteFile(path, content, 0o600))
			isNewest = false
		}
	}
	if isNewest {
		f.t.Fatalf("%s has no file that matches %s", node.DataDirectory, pattern)
	}
}

func flipBits(data []byte, _ bool) {
	for offset := min(len(data)/2, 500); offset < len(data); offset += 997 {
		data[offset] ^= 0x10
	}
}

// restoreFiller gives a segment's bytes from startOffset on the content that they had before any batch.
func restoreFiller(content []byte, startOffset int) {
	// Consecutive filler words have a constant difference, and the last block is unused.
	for offset := len(content) - 24; offset+8 > startOffset; offset -= 8 {
		next, afterNext := binary.LittleEndian.Uint64(content[offset+8:]), binary.LittleEndian.Uint64(content[offset+16:])
		binary.LittleEndian.PutUint64(content[offset:], 2*next-afterNext)
	}
}

func TestTornLogTail(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{})
	node, _ := f.RequireCopies(workloadIndex, 0)
	// The sync marker never covers a batch that a power loss can tear.
	markerPath := filepath.Join(node.DataDirectory, "log.synced")
	earlierMarker, err := os.ReadFile(markerPath)
	f.RequireNoError(err)
	f.startWorkload()
	node.Kill()
	f.RequireNoError(os.WriteFile(markerPath, earlierMarker, 0o600))
	f.modifyFiles(node, "log/*.log", func(data []byte, isNewest bool) {
		if isNewest {
			const paddingHeaderSize = 26 // Without its trailing zeros.
			restoreFiller(data[:cap(data)], len(data)-paddingHeaderSize-10)
		}
	})
	f.RequireNoError(node.Start())
	f.requirePromises()
	if log := node.ReadLogTail(); strings.Contains(log, "damaged") {
		t.Fatalf("a torn tail damaged a copy:\n%s", log)
	}
}

func (f *fixture) listCopyIDs(node *devcluster.Process) (copyIDs []uint64) {
	f.t.Helper()
	reports, err := f.getNodeReports(f.t.Context())
	f.RequireNoError(err)
	for _, report := range reports[node.Name].Copies {
		copyIDs = append(copyIDs, report.Copy)
	}
	if len(copyIDs) == 0 {
		f.t.Fatalf("%s reports no copy", node.Name)
	}
	slices.Sort(copyIDs)
	return copyIDs
}

func TestBitFlipsAreRepaired(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		pattern string
		// needsFlush stops the node gracefully, so that its documents are in the engine's files.
		needsFlush bool
	}{
		"log":             {"log/*.log", false},
		"engine tables":   {"engine/*.sst", true},
		"engine manifest": {"engine/*.manifest", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, devcluster.Options{})
			f.startWorkload()
			node, _ := f.RequireCopies(workloadIndex, 0)
			originalIDs := f.listCopyIDs(node)
			if test.needsFlush {
				f.RequireNoError(node.Stop())
			}
			node.Kill()
			f.modifyFiles(node, test.pattern, flipBits)
			f.RequireNoError(node.Start())
			f.requirePromises()
			testcluster.WaitUntil(t, func(context.Context) error {
				if copyIDs := f.listCopyIDs(node); slices.ContainsFunc(copyIDs, func(id uint64) bool { return slices.Contains(originalIDs, id) }) {
					return fmt.Errorf("%s has the copies %v, expected a new id for each of %v", node.Name, copyIDs, originalIDs)
				}
				return nil
			})
		})
	}
}

// mountSmallDisk skips the test without the privilege to mount.
func mountSmallDisk(t *testing.T, path string) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Mount("tmpfs", path, "tmpfs", 0, "size=64m"); err != nil {
		t.Skipf("mounting a tmpfs needs root: %v", err)
	}
	t.Cleanup(func() {
		if err := syscall.Unmount(path, syscall.MNT_DETACH); err != nil {
			t.Error(err)
		}
	})
}

// fillDisk leaves no free block on the node's small disk, and returns the file that takes the space.
func (f *fixture) fillDisk(node *devcluster.Process) string {
	f.t.Helper()
	path := filepath.Join(node.DataDirectory, "filler")
	if err := os.WriteFile(path, make([]byte, 64<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		f.t.Fatalf("write %s: %v, expected ENOSPC", path, err)
	}
	f.waitUntilDiskIsFull(node)
	return path
}

func (f *fixture) waitUntilDiskIsFull(node *devcluster.Process) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, func(ctx context.Context) error {
		if reports, err := f.getNodeReports(ctx); err != nil || !reports[node.Name].IsDiskFull {
			return errors.Join(err, fmt.Errorf("%s does not report a full disk", node.Name))
		}
		return nil
	})
}

func TestFullDiskRefusesWritesAndRecovers(t *testing.T) {
	t.Parallel()
	for _, fullCount := range []int{1, 3} {
		t.Run(fmt.Sprint(fullCount, " of 3 disks"), func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			for index := range fullCount {
				mountSmallDisk(t, filepath.Join(directory, fmt.Sprint("node", index)))
			}
			f := startFixture(t, devcluster.Options{DataDirectory: directory, NodeFlags: []string{"--log-segment-size=64KiB", "--log-retention-size=128KiB"}})
			f.startWorkload()
			existingPath, refusedPath := getDocumentPath(0, "existing", 50*time.Second), getDocumentPath(0, "refused", time.Second)
			f.RequireStatus(http.StatusCreated, http.MethodPut, existingPath, scanSource)
			var fillerPaths []string
			for _, node := range f.GetNodes()[:fullCount] {
				fillerPaths = append(fillerPaths, f.fillDisk(node))
			}
			time.Sleep(observationPeriod)
			f.RequireStatus(http.StatusOK, http.MethodGet, existingPath, "")
			if fullCount == len(f.GetNodes()) {
				f.requireNodeStatus(f.GetNodes()[0], http.MethodPut, refusedPath, scanSource, http.StatusTooManyRequests, http.StatusServiceUnavailable)
			}
			for _, path := range fillerPaths {
				f.RequireNoError(os.Remove(path))
			}
			f.requirePromises()
			f.RequireStatus(http.StatusNotFound, http.MethodGet, getDocumentPath(0, "refused", 50*time.Second), "")
		})
	}
}
