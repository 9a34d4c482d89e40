package main

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"syncset/internal/timeutil"
)

const (
	// A system is idle during a second in which all its processes use less than idleCoreCount.
	// That is above the cost of syncset's heartbeats (0.15 to 0.2), and below that of one compaction.
	idleCoreCount = 0.3
	idleTimeout   = 2 * time.Minute
)

// waitUntilIdle returns the CPU seconds that the system spends on deferred flushes and compactions.
// Work that remains after idleTimeout is not counted.
func (s *system) waitUntilIdle(ctx context.Context) (float64, error) {
	startSeconds, err := s.getCPUSeconds()
	if err = errors.Join(err, s.refreshDocuments(ctx)); err != nil {
		return 0, err
	}
	previousSeconds := startSeconds
	for deadline := time.Now().Add(idleTimeout); timeutil.SleepFor(ctx, time.Second); {
		seconds, err := s.getCPUSeconds()
		if err != nil || seconds-previousSeconds < idleCoreCount {
			return previousSeconds - startSeconds, err
		}
		if time.Now().After(deadline) {
			reportProgress("%s still uses %.1f cores after %s without load", s.name, seconds-previousSeconds, idleTimeout)
			return seconds - startSeconds, nil
		}
		previousSeconds = seconds
	}
	return 0, ctx.Err()
}

// measureProcesses returns the bytes that all processes wrote to disk, and the highest peak resident
// memory of any one.
func (s *system) measureProcesses() (writtenBytes, peakResidentBytes uint64, err error) {
	for _, member := range s.processes {
		process, err := procfs.NewProc(member.GetPID())
		if err != nil {
			return 0, 0, err
		}
		counters, countersError := process.IO()
		status, statusError := process.NewStatus()
		if err := errors.Join(countersError, statusError); err != nil {
			return 0, 0, err
		}
		writtenBytes, peakResidentBytes = writtenBytes+counters.WriteBytes, max(peakResidentBytes, status.VmHWM)
	}
	return writtenBytes, peakResidentBytes, nil
}

// sumFileSizes skips files that are deleted during the walk.
func sumFileSizes(directory string) (total int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error { // The callback returns no error.
		if err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

// isDiskSpaceBelow also returns true if the free space of directory's file system is unknown.
func isDiskSpaceBelow(directory string, minimumBytes uint64) bool {
	var statistics syscall.Statfs_t
	return syscall.Statfs(directory, &statistics) != nil || statistics.Bavail*uint64(statistics.Bsize) < minimumBytes
}
