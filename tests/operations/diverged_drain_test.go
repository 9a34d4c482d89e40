package operations

import (
	"net/http"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
)

func TestDrainedNodeWithLostWritesIsRemovedOnlyAfterTheirDiscard(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startFixture(t, devcluster.Options{NodeCount: 3, ControllerCount: 1}, 1, 2)
	oldNodes, intact, controller := f.GetNodes()[:2], f.GetNodes()[2], f.GetControllers()[0]
	f.RequireEqualCopies()
	controller.Kill()
	images := []string{f.saveImage(t, oldNodes[0]), f.saveImage(t, oldNodes[1])}
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/lost", "{}")
	f.RequireEqualCopies()
	f.RequireNoError(intact.Stop())
	devcluster.KillAll(oldNodes...)
	for index, node := range oldNodes {
		f.swapDirectory(node, images[index])
	}
	f.RequireNoError(devcluster.StartAll(controller, oldNodes[0], oldNodes[1]))
	f.writeWhenAvailable(http.MethodPut, "later", "{}")
	f.RequireNoError(intact.Start())
	_, err := f.AddNode(intact.Rack)
	f.RequireNoError(err)
	f.waitForSuccess("drain", intact.Name, "--url", oldNodes[0].URL)
	f.RequireGreen()
	f.waitForReport("has lost acknowledged writes that copies on " + intact.Name)

	_, err = f.runCommand("remove-node", intact.Name, "--url", oldNodes[0].URL)
	requireErrorContains(t, err, "holds acknowledged writes that shard scans/0 has lost")
	f.requireSuccess("discard-kept-copies", "--index", "scans", "--shard", "0")
	f.waitForSuccess("remove-node", intact.Name, "--url", oldNodes[0].URL)
}
