package backup

import (
	"syscall"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestEveryNodeMustWriteToARepository(t *testing.T) {
	t.Parallel()
	root, mountPoint := t.TempDir(), t.TempDir()
	if err := syscall.Mount(root, mountPoint, "", syscall.MS_BIND, ""); err != nil {
		t.Skipf("a bind mount needs root: %v", err)
	}
	t.Cleanup(func() { testutil.RequireNoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 2, ControllerCount: 1, Configure: func(spec *devcluster.Spec) error {
		if path := map[string]string{"node0": root, "node1": mountPoint}[spec.Name]; path != "" {
			spec.Flags = append(spec.Flags, "--repository-path", path)
		}
		return nil
	}})
	s := newSession(t, cluster, cluster.GetNodes()[0])
	const definition = `{"type": "fs", "settings": {"location": "backups"}}`
	s.requireStatus(200, "PUT /_snapshot/backups", definition)
	testutil.RequireNoError(t, syscall.Mount("", mountPoint, "", syscall.MS_BIND|syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
	s.requireStatus(500, "POST /_snapshot/backups/_verify", "", "node1", "read-only file system")
	s.requireStatus(400, "PUT /_snapshot/second", definition, "node1", "read-only file system")
	s.requireStatus(200, "PUT /_snapshot/second", `{"type": "fs", "settings": {"location": "backups", "readonly": true}}`)
	if paths := listFiles(t, root, "backups/probe-*"); len(paths) > 0 {
		t.Errorf("the verification left %v", paths)
	}
}
