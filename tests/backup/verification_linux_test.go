package backup

import (
	"syscall"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// mountDirectory returns a second path of directory, and a function that makes that path read-only or writable.
func mountDirectory(t *testing.T, directory string) (mountPoint string, setReadOnly func(bool)) {
	mountPoint = t.TempDir()
	if err := syscall.Mount(directory, mountPoint, "", syscall.MS_BIND, ""); err != nil {
		t.Skipf("a bind mount needs root: %v", err)
	}
	t.Cleanup(func() { testutil.RequireNoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
	return mountPoint, func(isReadOnly bool) {
		flags := map[bool]uintptr{true: syscall.MS_RDONLY}[isReadOnly]
		testutil.RequireNoError(t, syscall.Mount("", mountPoint, "", syscall.MS_BIND|syscall.MS_REMOUNT|flags, ""))
	}
}

func TestEveryNodeMustWriteToARepository(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	mountPoint, setReadOnly := mountDirectory(t, root)
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 2, ControllerCount: 1, Configure: func(spec *devcluster.Spec) error {
		if path := map[string]string{"node0": root, "node1": mountPoint}[spec.Name]; path != "" {
			spec.Flags = append(spec.Flags, "--repository-path", path)
		}
		return nil
	}})
	s := newSession(t, cluster, cluster.GetNodes()[0])
	const definition = `{"type": "fs", "settings": {"location": "backups"}}`
	s.requireStatus(200, "PUT /_snapshot/backups", definition)
	setReadOnly(true)
	s.requireStatus(500, "POST /_snapshot/backups/_verify", "", "node1", "read-only file system")
	s.requireStatus(400, "PUT /_snapshot/second", definition, "node1", "read-only file system")
	s.requireStatus(200, "PUT /_snapshot/second", `{"type": "fs", "settings": {"location": "backups", "readonly": true}}`)
	if paths := listFiles(t, root, "backups/probe-*"); len(paths) > 0 {
		t.Errorf("the verification left %v", paths)
	}
}

func TestDeletionContinuesAfterAFailureAndARestart(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	mountPoint, setReadOnly := mountDirectory(t, root)
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 1, ControllerCount: 1, NodeFlags: []string{"--repository-path", mountPoint}})
	s := newSession(t, cluster, cluster.GetNodes()[0])
	cluster.RequireIndex("scans", 1, 0)
	s.writeDocuments("scans", "first", 20)
	s.requireStatus(200, "PUT /_snapshot/backups", `{"type": "fs", "settings": {"location": "."}}`)
	s.requireStatus(200, "PUT /_snapshot/backups/monday?wait_for_completion=true", "")
	setReadOnly(true)
	s.requireStatus(500, "DELETE /_snapshot/backups/monday", "", "is retried", "read-only file system")
	s.requireStatus(404, "POST /_snapshot/backups/monday/_restore", formatRename("scans", "restored"))
	s.requireStatus(200, "GET /_syncset/status", "", "deleting the snapshots of repository backups has failed")
	devcluster.KillAll(cluster.GetProcesses()...)
	setReadOnly(false)
	cluster.RequireNoError(devcluster.StartAll(cluster.GetProcesses()...))
	s.waitForText("/_syncset/status", `"problems":[]`)
	s.waitForText("/_syncset/status", `"activities":[]`)
	if paths := listFiles(t, root, "*/*/*"); len(paths) > 0 {
		t.Errorf("an empty repository keeps %v", paths)
	}
}
