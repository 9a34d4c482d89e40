package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/prometheus/procfs"
)

// createMemoryCgroup creates a child of this process's memory cgroup, so that every limit on this
// process applies to it too, and returns its directory. limitBytes includes the page cache.
func createMemoryCgroup(limitBytes int) (string, error) {
	self, err := procfs.Self()
	if err != nil {
		return "", err
	}
	groups, err := self.Cgroups()
	if err != nil {
		return "", err
	}
	index := slices.IndexFunc(groups, func(group procfs.Cgroup) bool { return slices.Contains(group.Controllers, "memory") })
	if index < 0 {
		return "", errors.New("no cgroup v1 memory controller is mounted; use a machine with little memory and --page-cache 0")
	}
	directory, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup/memory", groups[index].Path), "syncset-peers-")
	if err != nil {
		return "", fmt.Errorf("create a memory cgroup for --page-cache: %w", err)
	}
	if err := os.WriteFile(filepath.Join(directory, "memory.limit_in_bytes"), []byte(strconv.Itoa(limitBytes)), 0o644); err != nil {
		return "", errors.Join(err, os.Remove(directory))
	}
	return directory, nil
}

// getCgroupPrefix returns a wrapper that joins the cgroup in directory and execs its arguments.
func getCgroupPrefix(directory string) []string {
	return []string{"sh", "-c", `echo $$ > "$0" && exec "$@"`, filepath.Join(directory, "cgroup.procs")}
}
