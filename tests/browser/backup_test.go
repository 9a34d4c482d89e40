package browser

import (
	"errors"
	"net/http"
	"os"
	"testing"

	"github.com/chromedp/chromedp"

	"syncset/internal/statuspage"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestStatusPageShowsBackups(t *testing.T) {
	tab := startBrowser(t)
	root := t.TempDir()
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1, NodeFlags: []string{"--repository-path", root}})
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/scans", `{"settings": {"number_of_shards": 24, "retention": "90d"}}`)
	cluster.RequireIndex("depots", 1, 2)
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type": "fs", "settings": {"location": "."}}`)
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/monday?wait_for_completion=true", `{"indices": "scans"}`)
	cluster.RequireStatus(http.StatusCreated, http.MethodPost, "/_plugins/_sm/policies/nightly", `{"snapshot_config": {"repository": "backups", "indices": "<b>typo"},
		"creation": {"schedule": {"cron": {"expression": "* * * * * *"}}, "time_limit": "1s"}}`)
	cluster.RequireNoError(chromedp.Do(tab, chromedp.Navigate(cluster.GetNodes()[0].URL+statuspage.Path)))
	waitForPage(t, tab, `/^no expiry, last good backup: none\|retention 90d, last good backup: .+ ago$/.test(getText(".index-detail"))`)
	waitForPage(t, tab, `["index [<b>typo] does not exist", "policy nightly is overdue"].every((text) => getText("#problems").includes(text))`)

	cluster.RequireNoError(errors.Join(os.Rename(root, root+".away"), os.Mkdir(root, 0o700)))
	cluster.RequireStatus(http.StatusInternalServerError, http.MethodGet, "/_snapshot/backups/_all", "")
	waitForPage(t, tab, `getText(".index-detail").endsWith("last good backup: unknown") && getText("#problems").includes("check its mount")`)
	cluster.RequireNoError(chromedp.Do(tab, chromedp.EmulateViewport(1280, 900)))
	saveScreenshot(t, tab, "status-page-failed-listing")
}
