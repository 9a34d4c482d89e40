package browser

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"syncset/internal/statuspage"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// saveScreenshot writes NAME.png to $SYNCSET_SCREENSHOT_DIR, if that is set. docs/images comes from there.
func saveScreenshot(t *testing.T, tab context.Context, name string) {
	if directory := os.Getenv("SYNCSET_SCREENSHOT_DIR"); directory != "" {
		image, err := chromedp.Run(tab, chromedp.CaptureScreenshot())
		if err == nil {
			err = os.WriteFile(filepath.Join(directory, name+".png"), image, 0o644)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestStatusPageThroughOutages(t *testing.T) {
	tab := startBrowser(t)
	// A node that a busy host delays must not be marked as down just before the controller stops.
	options := devcluster.Options{DataDirectory: t.TempDir(), ControllerCount: 1, ControllerFlags: []string{"--failure-timeout=20s"}}
	options.Host, options.Port = testcluster.PickAddress()
	if err := options.EnableSecurity(); err != nil {
		t.Fatal(err)
	}
	cluster := testcluster.Start(t, options)
	cluster.RequireIndex("scans", 30, 2)
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_syncset/users/viewer", `{"password":"viewer-password","grants":["read:*"]}`)
	nodes := cluster.GetNodes()
	writer := cluster.RequireClient(nodes[0])
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, stopWriting := context.WithCancel(t.Context())
	defer stopWriting()
	writers.Go(func() {
		for ctx.Err() == nil {
			_, _ = writer.Send(ctx, http.MethodPost, "/scans/_doc?timeout=100ms", []byte("{}")) // The page must report the failures.
		}
	})
	pageURL := strings.Replace(nodes[0].URL, "://", "://viewer:viewer-password@", 1) + statuspage.Path
	const phoneWidth, phoneHeight = 375, 667
	cluster.RequireNoError(chromedp.Do(tab, chromedp.EmulateViewport(phoneWidth, phoneHeight), chromedp.Navigate(pageURL)))
	waitForPage(t, tab, `getText("#health") === "green" && parseFloat(getText("#writes-value")) > 0`)

	// Every primary moves to the serving node, and then lacks a second copy.
	nodes[1].Kill()
	waitForPage(t, tab, `getText("#health") === "yellow" && getText("#shard-counts").includes("30 yellow")`)
	nodes[2].Kill()
	waitForPage(t, tab, `getText("#health") === "red" && /rites are refused/.test(getText("#verdict")) && getText("#problems").includes("100% of recent writes") &&
		getText("#writes-value") === "0" && parseFloat(getText("#errors-value")) > 0 && getText("#node-counts") === "1 of 3 up"`)
	waitForPage(t, tab, `getText("#waits").endsWith("and 10 more") && !document.body.innerText.includes("\x60") && getText("#problems code").includes("syncset remove-node")`)
	waitForPage(t, tab, `document.querySelector("#waits button")?.click(), document.querySelectorAll("#waits li b").length === 30`)
	waitForPage(t, tab, fmt.Sprintf(`getText("#problems .remedy").startsWith("For an administrator: Start them") &&
		document.querySelector("#problems").getBoundingClientRect().bottom < %d && document.documentElement.scrollWidth <= %d`, phoneHeight, phoneWidth))
	saveScreenshot(t, tab, "status-page-phone")
	cluster.RequireNoError(chromedp.Do(tab, chromedp.EmulateViewport(1280, 800)))
	stopWriting()
	waitForPage(t, tab, `getText("#p99-value") === "–"`)
	saveScreenshot(t, tab, "status-page-refused-writes")

	cluster.RequireNoError(devcluster.StartAll(nodes[1:]...))
	waitForPage(t, tab, `getText("#health") === "green"`)
	cluster.GetControllers()[0].Kill()
	cluster.RequireNoError(chromedp.Do(tab, chromedp.Navigate(pageURL)))
	waitForPage(t, tab, `getText("#health") === "unknown" && getText("#problems").startsWith("The control plane has no") && getText("#events").includes("down: node1")`)
	devcluster.KillAll(nodes[1:]...)
	waitForPage(t, tab, `getText("#health") === "red" && getText("#node-counts") === "1 of 3 up"`)
	saveScreenshot(t, tab, "status-page-no-leader")
}
