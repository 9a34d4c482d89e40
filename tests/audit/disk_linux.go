package main

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// runOldDisk restores an image from before a failover, and injects other faults while the process catches up.
func (d *faultDriver) runOldDisk(role string) error {
	targets := d.selectProcesses(role, 1)
	if err := targets[0].saveImage(); err != nil {
		return err
	}
	if err := d.runFaultRounds(1, faultKill, faultPause); err != nil {
		return err
	}
	if d.random.IntN(2) == 0 {
		// When all restart together, the old disk competes with other unverified members.
		if err := d.injectFault(faultKill, d.getProcesses(role)); err != nil {
			return err
		}
	}
	d.recordFault("old_disk_"+role, targets)
	if err := errors.Join(targets[0].replaceDisk(true), targets[0].startChild()); err != nil {
		return err
	}
	return d.runFaultRounds(1, faultKill, faultPause)
}

// runEmptyDisk empties a disk. No other process restarts meanwhile, because that can need an operator.
func (d *faultDriver) runEmptyDisk(role string) error {
	targets := d.selectProcesses(role, 1)
	d.recordFault("empty_disk_"+role, targets)
	if err := errors.Join(targets[0].replaceDisk(false), targets[0].startChild()); err != nil {
		return err
	}
	return d.runFaultRounds(1, faultPause)
}

// runCorruption flips bits in a node's log and table files, either while it runs or before a restart.
func (d *faultDriver) runCorruption() error {
	targets := d.selectProcesses(roleNode, 1)
	d.recordFault("corruption", targets)
	if d.random.IntN(2) == 0 {
		killProcesses(targets)
	}
	// The number of files depends on timing, and must not change the seed's later faults.
	random := rand.New(rand.NewPCG(d.random.Uint64(), 0))
	for _, pattern := range []string{"log/*", "engine/*.sst"} {
		paths, err := filepath.Glob(filepath.Join(targets[0].DataDirectory, pattern))
		if err != nil {
			return err
		}
		for _, i := range random.Perm(len(paths))[:(len(paths)+2)/3] {
			if err := flipRandomBit(paths[i], random); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	if err := d.removeFaults(); err != nil {
		return err
	}
	return d.runFaultRounds(1, faultPause)
}

func flipRandomBit(path string, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	content, offset := make([]byte, 1), random.Int64N(info.Size())
	if _, err := file.ReadAt(content, offset); err != nil {
		return err
	}
	content[0] ^= 1 << random.IntN(8)
	_, err = file.WriteAt(content, offset)
	return err
}

// runWriteErrors makes file writes beyond a random offset fail for a while, as on a full disk. The targets may exit.
// Those that do not exit serve for another second, and then restart from what they have written.
func (d *faultDriver) runWriteErrors() error {
	targets := d.selectTargets()
	d.recordFault("write_errors", targets)
	var original unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &original); err != nil {
		return err
	}
	for _, limit := range []unix.Rlimit{{Cur: d.random.Uint64N(256 << 10), Max: original.Max}, original} {
		for _, p := range targets {
			if p.hasExited() {
				continue
			}
			if err := unix.Prlimit(p.child.Process.Pid, unix.RLIMIT_FSIZE, &limit, nil); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
		time.Sleep(time.Second)
	}
	killProcesses(targets)
	return nil
}
