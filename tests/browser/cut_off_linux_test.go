package browser

import (
	"testing"

	"github.com/chromedp/chromedp"

	"syncset/internal/statuspage"
	"syncset/internal/tools/chaos"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestStatusPageShowsNodesThatLoseOnlyTheControllers(t *testing.T) {
	tab := startBrowser(t)
	network := chaos.NewNetwork()
	t.Cleanup(network.Close)
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1, Configure: network.AddProcess})
	cluster.RequireIndex("scans", 6, 2)
	cluster.RequireNoError(chromedp.Do(tab, chromedp.EmulateViewport(1280, 900), chromedp.Navigate(cluster.GetNodes()[0].URL+statuspage.Path)))
	heal := network.BlockBothWays(cluster.GetNodes()[1:], cluster.GetControllers())
	defer heal()
	waitForPage(t, tab, `getText("#node-counts") === "1 of 3 up" && getText("#verdict").startsWith("Reads and writes work") && getText(".node.yellow").includes("node")`)
	saveScreenshot(t, tab, "status-page-cut-off")
}
