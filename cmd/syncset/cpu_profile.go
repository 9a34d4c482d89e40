//go:build cpuprofile

package main

import (
	"bytes"
	"fmt"
	"os"
	"runtime/pprof"
	"time"
)

// A controller has no HTTP port, and so no profiler. With this build tag, a process writes consecutive CPU profiles to
// $CPU_PROFILE_PREFIX-UNIX_TIME.pprof. Releases omit it, because nothing deletes the files. See journal/machines-driver.md.
func init() {
	prefix := os.Getenv("CPU_PROFILE_PREFIX")
	if prefix == "" {
		return
	}
	go func() {
		for profile := new(bytes.Buffer); pprof.StartCPUProfile(profile) == nil; profile.Reset() {
			path := fmt.Sprintf("%s-%d.pprof", prefix, time.Now().Unix())
			time.Sleep(20 * time.Second)
			pprof.StopCPUProfile()
			if err := os.WriteFile(path, profile.Bytes(), 0o644); err != nil {
				fmt.Fprintln(os.Stderr, "write a CPU profile:", err)
			}
		}
	}()
}
