package browser

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"

	"syncset/internal/statuspage"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// countChartSegments makes the page record how many separate lines its last drawing of the writes had.
const countChartSegments = `(() => {
	const prototype = CanvasRenderingContext2D.prototype, { scale, stroke } = prototype;
	prototype.scale = function (...values) { this.canvas.dataset.segmentCount = 0; scale.apply(this, values); };
	prototype.stroke = function () { this.canvas.dataset.segmentCount++; stroke.call(this); };
	return true;
})()`

func TestStatusPageShowsUnknownFiguresAsGaps(t *testing.T) {
	tab := startBrowser(t)
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 5, GatewayCount: 1}).StartLoad(100)
	node, controllers := cluster.GetNodes()[0], cluster.GetControllers()
	cluster.RequireNoError(chromedp.Do(tab, chromedp.Navigate(node.URL+statuspage.Path)))
	waitForPage(t, tab, countChartSegments)
	waitForPage(t, tab, `getText("#health") === "green" && parseFloat(getText("#writes-value")) > 0`)

	cluster.RequireNoError(node.Pause())
	waitForPage(t, tab, `getText("#error").startsWith("Cannot load the status")`)
	cluster.RequireNoError(node.Resume())
	waitForPage(t, tab, `getText("#health") === "green" && document.querySelector("#writes-chart").dataset.segmentCount >= 2`)

	devcluster.KillAll(controllers[:2]...)
	waitForPage(t, tab, `getText("#health") === "yellow" && getText("#verdict").includes("2 of 5 controllers")`)
	cluster.RequireNoError(cluster.RequireClient(cluster.GetGateways()[0]).SendJSON(t.Context(), http.MethodGet, "/scans/_count?timeout=60s", nil, nil))
	controllers[2].Kill()
	waitForPage(t, tab, `getText("#writes-value") === "unknown" && getText("#errors-value") === "unknown" && getText("#gateway-count").startsWith("unknown")`)
}
