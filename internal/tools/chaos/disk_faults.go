package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"

	"syncset/internal/tools/devcluster"
	"syncset/internal/wal"
)

// rollBackDisk restores an image from an earlier run of the process, or one that it takes now. The
// latter is from the current incarnation, and lacks only the last moments.
func (r *round) rollBackDisk(target *devcluster.Process) (string, error) {
	description := target.Name + " to an earlier run"
	if !hasImage(target) || r.random.IntN(2) == 0 {
		if err := errors.Join(pauseAllThreads(target), saveImage(target), target.Resume()); err != nil {
			return "", err
		}
		r.sleepUpTo(context.Background(), maxFaultGap)
		description = target.Name + " within its run"
	}
	if err := errors.Join(target.Wipe(), os.CopyFS(target.DataDirectory, os.DirFS(getImagePath(target)))); err != nil {
		return "", err
	}
	return description, target.Start()
}

// pauseAllThreads returns once no system call of the process can change a file.
func pauseAllThreads(process *devcluster.Process) error {
	if err := process.Pause(); err != nil {
		return err
	}
	return devcluster.RetryUntilRecovered(context.Background(), func(context.Context) error {
		threads, err := procfs.AllThreads(process.GetPID())
		for _, thread := range threads {
			if status, err := thread.Stat(); err != nil || status.State != "T" {
				return errors.Join(err, fmt.Errorf("thread %d of %s is not stopped", thread.PID, process.Name))
			}
		}
		return err
	})
}

func (r *round) wipeDisk(target *devcluster.Process) (string, error) {
	// The image belongs to an identity that the cluster is about to replace.
	if err := errors.Join(target.Wipe(), os.RemoveAll(getImagePath(target))); err != nil {
		return "", err
	}
	return target.Name, target.Start()
}

// corruptDisk kills a node and flips one bit in each of a few of its log and engine files.
func (r *round) corruptDisk(target *devcluster.Process) (string, error) {
	if target.Role != devcluster.RoleNode {
		return "", nil
	}
	target.Kill()
	description := target.Name
	for _, pattern := range []string{"log/*.log", "log/*", "engine/*.sst", "engine/*"} {
		paths, err := filepath.Glob(filepath.Join(target.DataDirectory, pattern))
		if err != nil {
			return "", err
		} else if len(paths) == 0 {
			continue
		}
		// The newest segments hold the entries that are not flushed.
		slices.Reverse(paths)
		path := paths[r.random.IntN(1+r.random.IntN(len(paths)))]
		content, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, syscall.EISDIR) {
			return "", err
		}
		offset := r.random.IntN(1 + len(wal.TrimUnusedSpace(content)))
		if offset < len(content) {
			content[offset] ^= 1 << r.random.IntN(8)
			if err := os.WriteFile(path, content, 0o600); err != nil {
				return "", err
			}
			description += fmt.Sprintf(" %s@%d", filepath.Base(path), offset)
		}
	}
	return description, target.Start()
}

func getImagePath(process *devcluster.Process) string {
	return process.DataDirectory + ".image"
}

func hasImage(process *devcluster.Process) bool {
	_, err := os.Stat(getImagePath(process))
	return err == nil
}

// saveImage copies the data directory of a process that is paused or not running.
func saveImage(process *devcluster.Process) error {
	// A process that is killed right after its first start may not have created the directory.
	if err := errors.Join(os.RemoveAll(getImagePath(process)), os.MkdirAll(process.DataDirectory, 0o700)); err != nil {
		return err
	}
	return os.CopyFS(getImagePath(process), os.DirFS(process.DataDirectory))
}
