// Package browser tests the status page in headless Chromium. The tests run only if
// SYNCSET_TEST_BROWSER is the path or name of that program.
package browser

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"syncset/internal/statuspage"
	"syncset/internal/timeutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// startBrowser returns the context of a new tab.
func startBrowser(t *testing.T) context.Context {
	executable := os.Getenv("SYNCSET_TEST_BROWSER")
	if executable == "" {
		t.Skip("set SYNCSET_TEST_BROWSER=chromium to run this test")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(executable), chromedp.NoSandbox, chromedp.IgnoreCertErrors)
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	tab, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	return tab
}

// waitForPage waits until a JavaScript condition holds. getText(selector) is available to it.
func waitForPage(t *testing.T, tab context.Context, condition string) {
	t.Helper()
	testcluster.WaitUntil(t, func(context.Context) error {
		const prelude = `const getText = (selector) => [...document.querySelectorAll(selector)].map((element) => element.textContent).join("|");`
		pageText, err := chromedp.Run(tab, chromedp.Evaluate[string](fmt.Sprintf(`{ %s (%s) ? "" : "page: " + document.body.innerText }`, prelude, condition)))
		if err == nil && pageText != "" {
			err = fmt.Errorf("%s is false; %s", condition, pageText)
		}
		return err
	})
}

func TestStatusPageThroughNodeFailure(t *testing.T) {
	tab := startBrowser(t)
	const markup = "<b>rack&amp;"
	options := devcluster.Options{DataDirectory: t.TempDir(), Configure: func(spec *devcluster.Spec) error {
		spec.Rack = markup + spec.Rack
		return nil
	}}
	options.Host, options.Port = testcluster.PickAddress()
	if err := options.EnableSecurity(); err != nil {
		t.Fatal(err)
	}
	cluster := testcluster.Start(t, options)
	cluster.RequireIndex("scans", 6, 2)
	serving, failing := cluster.GetNodes()[0], cluster.GetNodes()[1]
	pageURL := strings.Replace(serving.URL, "://", "://admin:"+options.Client.Password+"@", 1) + statuspage.Path + "?x=1"
	cluster.RequireNoError(chromedp.Do(tab, chromedp.Navigate(pageURL)))
	waitForPage(t, tab, `getText("#health") === "green" && getText(".node.green") === "node0|node1|node2" && getText("#controllers").includes("leader")`)
	waitForPage(t, tab, fmt.Sprintf(`getText("#racks").includes(%q) && !document.querySelector("#racks b")`, markup))

	for range 20 {
		cluster.RequireStatus(http.StatusCreated, http.MethodPost, "/scans/_doc", "{}")
	}
	waitForPage(t, tab, `parseFloat(getText("#writes-value")) > 0 && parseFloat(getText("#p99-value")) > 0`)

	failing.Kill()
	waitForPage(t, tab, `getText("#health") === "yellow" && getText(".node.red") === "node1" && getText("#shard-counts").includes("6 yellow")`)
	waitForPage(t, tab, `["6 of 6 shards lack a copy", "are down: node1"].every((text) => getText("#problems").includes(text))`)
	waitForPage(t, tab, `["node down", "promotion", "removal"].every((kind) => getText("#events .label").includes(kind))`)
	waitForPage(t, tab, `/replaced the primaries of scans\/\d/.test(getText("#events"))`)
	cluster.RequireNoError(chromedp.Do(tab, chromedp.Click(".node.red")))
	waitForPage(t, tab, `getText("#node-detail").startsWith("node1 is down")`)

	cluster.RequireNoError(failing.Start())
	waitForPage(t, tab, `getText("#health") === "green" && getText(".node.red") === "" && getText("#events .label").includes("addition")`)
	waitForPage(t, tab, `getText("#problem-count") === "none" && getText("#problems") === ""`)

	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_syncset/nodes/node2/drain", "")
	waitForPage(t, tab, `getText("#events .label").includes("handoff") && /^\d+ \w+,? (at )?\d\d:/.test(getText("#events .muted"))`)

	// The recorded texts show that the page reports the silence before its request times out.
	_, err := chromedp.Run(tab, chromedp.Evaluate[bool](`window.errorTexts = []; new MutationObserver(() => error.hidden || errorTexts.push(error.textContent)).observe(error, {childList: true}); true`))
	cluster.RequireNoError(errors.Join(err, serving.Pause()))
	waitForPage(t, tab, `getText("#health") === "unknown" && errorTexts[0]?.startsWith("This node does not answer")`)
	serving.Kill()
	waitForPage(t, tab, `getText("#health") === "unknown" && getText("#error").startsWith("Cannot load")`)
	saveScreenshot(t, tab, "status-page-dead-server")
	waitForPage(t, tab, fmt.Sprintf(`getText("#error a") === "node1|node2" && document.querySelector("#error a").href === %q`, failing.URL+statuspage.Path))
}

func TestPageOfAnotherOriginIsRefused(t *testing.T) {
	tab := startBrowser(t)
	cluster := testcluster.Start(t, devcluster.Options{})
	nodeURL := cluster.GetNodes()[0].URL
	otherOrigin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `<html><script>fetch(%q, {method: "POST", mode: "no-cors"}).finally(() => document.title = "sent")</script>`, nodeURL+"/_syncset/verify")
	}))
	defer otherOrigin.Close()
	cluster.RequireNoError(chromedp.Do(tab, chromedp.Navigate(otherOrigin.URL)))
	waitForPage(t, tab, `document.title === "sent"`)

	response, err := http.Get(nodeURL + "/metrics")
	cluster.RequireNoError(err)
	defer response.Body.Close()
	exposition, err := io.ReadAll(response.Body)
	cluster.RequireNoError(err)
	if expected := `syncset_http_errors_total{route="syncset.verify",status="403"} 1`; !strings.Contains(string(exposition), expected) {
		t.Errorf("/metrics lacks %s", expected)
	}
}

func TestStatusPageCountsTheTrafficOfGateways(t *testing.T) {
	tab := startBrowser(t)
	const name = "<b>gateway"
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 1, ControllerCount: 1, GatewayCount: 1, GatewayFlags: []string{"--name", name}})
	cluster.RequireIndex("scans", 1, 0)
	gatewayClient := cluster.RequireClient(cluster.GetGateways()[0])
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for timeutil.SleepFor(ctx, 20*time.Millisecond) {
			_, _ = gatewayClient.Send(ctx, http.MethodPost, "/scans/_doc", []byte("{}")) // The page shows whether they succeed.
		}
	})
	cluster.RequireNoError(chromedp.Do(tab, chromedp.Navigate(cluster.GetNodes()[0].URL+statuspage.Path)))
	waitForPage(t, tab, fmt.Sprintf(`getText("#gateways .label") === %q && parseFloat(getText("#writes-value")) > 0`, name))
	cluster.GetGateways()[0].Kill()
	waitForPage(t, tab, fmt.Sprintf(`getText("#events .label.red") === "gateway down" && getText("#events").includes(%q)`, name))
	cluster.RequireNoError(chromedp.Do(tab, chromedp.EmulateViewport(1280, 900)))
	saveScreenshot(t, tab, "status-page-dead-gateway")
}
