package browser

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"

	"syncset/internal/statuspage"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestStatusPageShowsBackups(t *testing.T) {
	tab := startBrowser(t)
	cluster := testcluster.Start(t, devcluster.Options{ControllerCount: 1, NodeFlags: []string{"--repository-path", t.TempDir()}})
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/scans", `{"settings": {"number_of_shards": 24, "retention": "90d"}}`)
	cluster.RequireIndex("depots", 1, 2)
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type": "fs", "settings": {"location": "."}}`)
	cluster.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/monday?wait_for_completion=true", `{"indices": "scans"}`)
	cluster.RequireStatus(http.StatusCreated, http.MethodPost, "/_plugins/_sm/policies/nightly", `{"snapshot_config": {"repository": "backups", "indices": "<b>typo"},
		"creation": {"schedule": {"cron": {"expression": "* * * * * *"}}, "time_limit": "1s"}}`)
	cluster.RequireNoError(chromedp.Do(tab, chromedp.Navigate(cluster.GetNodes()[0].URL+statuspage.Path)))
	waitForPage(t, tab, `/^no expiry, last good backup: none\|retention 90d, last good backup: .+ ago$/.test(getText(".index-detail"))`)
	waitForPage(t, tab, `["index [<b>typo] does not exist", "policy nightly is overdue"].every((text) => getText("#problems").includes(text))`)
}
