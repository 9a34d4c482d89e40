package backup

import (
	"context"
	"errors"
	"testing"

	"syncset/internal/backup/repository"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// loadedNode has loaded its copy before a restart.
type loadedNode struct{ Node }

func (loadedNode) BeginRestore(protocol.CopyID) bool { return false }

func TestLoadedCopyEndsNoRestoreWithoutItsPosition(t *testing.T) {
	f, job := newExclusionFixture(t, new([]*protocol.RestoreReport), true)
	f.Node = loadedNode{f.Node}
	installCopy := func(ctx context.Context) error {
		return f.downloads.runTransfer(ctx, f.repository, job.source, 0, func(transfer repository.Transfer) error { return job.installCopy(ctx, transfer) })
	}
	testutil.RequireNoError(t, installCopy(t.Context()))
	f.corruptObject(t, "manifests/"+job.restore.SnapshotId+"/scans-0")
	if err := installCopy(t.Context()); !errors.Is(err, repository.ErrCorrupt) {
		t.Errorf("installCopy returned %v, expected the error of the manifest", err)
	}
}
