package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// consumerFixture runs examples/consumer.py and the scripts of docs/change-feed.md. The search cluster is a second index, which has the same _bulk API.
type consumerFixture struct {
	*testcluster.Cluster
	t *testing.T
	// directory holds the consumers' databases.
	directory, repositoryPath string
	// proxyURL leads to the gateway. It counts the responses with changes, and the documents of writeArchive in any response.
	proxyURL                string
	pageCount, archiveCount atomic.Int64
	random                  *rand.Rand
	scanCount               int
}

func listDocumentedScripts(t testing.TB) (scripts []string) {
	page, err := os.ReadFile("../../docs/change-feed.md")
	testutil.RequireNoError(t, err)
	for _, match := range regexp.MustCompile("(?s)```bash\n(.*?)```").FindAllSubmatch(page, -1) {
		scripts = append(scripts, string(match[1]))
	}
	return scripts
}

func skipWithoutConsumerPrograms(t *testing.T) {
	if os.Getenv("SYNCSET_DEPLOYMENT_TESTS") == "" {
		t.Skip("install curl, jq, python3 and sqlite3, and set SYNCSET_DEPLOYMENT_TESTS=1 to run this test")
	}
}

func startConsumerFixture(t *testing.T, shardCount int, nodeFlags ...string) *consumerFixture {
	skipWithoutConsumerPrograms(t)
	f := &consumerFixture{t: t, directory: t.TempDir(), repositoryPath: t.TempDir(), random: rand.New(rand.NewPCG(1, 2))}
	f.Cluster = testcluster.Start(t, devcluster.Options{NodeCount: 3, ControllerCount: 1, GatewayCount: 1, NodeFlags: append(nodeFlags, "--repository-path", f.repositoryPath)})
	f.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups", `{"type": "fs", "settings": {"location": "backups"}}`)
	f.RequireStatus(http.StatusOK, http.MethodPut, "/scans?timeout=2m", fmt.Sprintf(`{"settings":{"number_of_shards":%d,"number_of_replicas":1}}`, shardCount))
	f.RequireIndex("scans-search", 1, 0)
	gatewayURL, err := url.Parse(f.GetGateways()[0].URL)
	f.RequireNoError(err)
	proxy := httputil.NewSingleHostReverseProxy(gatewayURL)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) } // It closes the consumer's connection too.
	proxy.ModifyResponse = func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(bytes.NewReader(body))
		f.pageCount.Add(min(1, gjson.GetBytes(body, "changes.#").Int()))
		f.archiveCount.Add(int64(bytes.Count(body, []byte(`"_id":"archived-`))))
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	f.proxyURL = server.URL
	return f
}

func (f *consumerFixture) newCommand(variables []string, arguments ...string) *exec.Cmd {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Env = f.directory, slices.Concat(os.Environ(), []string{"URL=" + f.proxyURL, "no_proxy=*"}, variables)
	return command
}

// newConsumers returns the billing consumer and the search consumer of shards.
func (f *consumerFixture) newConsumers(shards string, variables ...string) []*exec.Cmd {
	variables = slices.Clip(append(variables, "SHARDS="+shards))
	scriptPath, err := filepath.Abs("../../examples/consumer.py")
	f.RequireNoError(err)
	return []*exec.Cmd{
		f.newCommand(variables, "python3", scriptPath, "billing.db"),
		f.newCommand(append(variables, "SEARCH_URL="+f.GetNodes()[0].URL), "python3", scriptPath, "search.db"),
	}
}

func (f *consumerFixture) startConsumers(shardRanges ...string) (killAll func()) {
	var killers []func()
	for _, shards := range shardRanges {
		for _, command := range f.newConsumers(shards) {
			killers = append(killers, startKillable(f.t, command))
		}
	}
	return func() {
		for _, kill := range killers {
			kill()
		}
	}
}

// changeScans creates scanCount scans with their states, and corrects or deletes earlier ones. Parcels share scan ids.
func (f *consumerFixture) changeScans(scanCount int) {
	var body strings.Builder
	formatKey := func(number int) string { return fmt.Sprintf(`{"_id":"scan-%d","routing":"P%d"}`, number%4, number/4) }
	for range scanCount {
		fmt.Fprintf(&body, "{\"create\":%s}\n{\"customer\":\"c'%d\"}\n", formatKey(f.scanCount), f.scanCount/4%7)
		fmt.Fprintf(&body, "{\"index\":{\"_id\":\"state-P%d\",\"routing\":\"P%[1]d\"}}\n{\"last\":%d}\n", f.scanCount/4, f.scanCount)
		f.scanCount++
		switch earlier := formatKey(f.random.IntN(f.scanCount)); f.random.IntN(8) {
		case 0:
			fmt.Fprintf(&body, "{\"index\":%s}\n{\"customer\":\"c'%d\",\"corrected\":%d}\n", earlier, f.random.IntN(7), f.scanCount)
		case 1:
			fmt.Fprintf(&body, "{\"delete\":%s}\n", earlier)
		}
	}
	if result := f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s", body.String()); gjson.GetBytes(result, "errors").Bool() {
		f.t.Fatalf("a write failed: %s", gjson.GetBytes(result, `items.#.*.error`).Raw)
	}
}

// writeArchive creates scans that never change.
func (f *consumerFixture) writeArchive(scanCount int) {
	var body strings.Builder
	for number := range scanCount {
		fmt.Fprintf(&body, "{\"create\":{\"_id\":\"archived-%d\",\"routing\":\"A%d\"}}\n{\"customer\":\"archive\"}\n", number, number/2)
	}
	f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s", body.String())
}

func (f *consumerFixture) scrollHits(index string) (hits []gjson.Result) {
	for page := f.RequireStatus(http.StatusOK, http.MethodGet, "/"+index+"/_search?scroll=1m&size=10000&timeout=60s", ""); ; {
		pageHits := gjson.GetBytes(page, "hits.hits").Array()
		if len(pageHits) == 0 {
			return hits
		}
		hits = append(hits, pageHits...)
		page = f.RequireStatus(http.StatusOK, http.MethodPost, "/_search/scroll?timeout=60s", `{"scroll_id":`+gjson.GetBytes(page, "_scroll_id").Raw+`}`)
	}
}

func (f *consumerFixture) queryInvoices() string {
	output, _ := f.newCommand(nil, "sqlite3", "-cmd", ".timeout 10000", "billing.db", "SELECT * FROM invoices ORDER BY 1").Output()
	return string(output)
}

// waitUntilExact compares the invoices and the search copy with the index.
func (f *consumerFixture) waitUntilExact() {
	f.t.Helper()
	scanCounts, expectedSources := map[string]int{}, map[string]string{}
	for _, hit := range f.scrollHits("scans") {
		expectedSources[hit.Get("[_routing,_id]").Raw] = hit.Get("_source").Raw
		if !strings.HasPrefix(hit.Get("_id").Str, "state-") && !hit.Get("_source.voided").Bool() {
			scanCounts[hit.Get("_source.customer").Str]++
		}
	}
	var invoices strings.Builder
	for _, customer := range slices.Sorted(maps.Keys(scanCounts)) {
		fmt.Fprintf(&invoices, "%s|%d\n", customer, scanCounts[customer])
	}
	waitForText(f.t, invoices.String(), f.queryInvoices)
	testcluster.WaitUntil(f.t, func(context.Context) error {
		hits := f.scrollHits("scans-search")
		for _, hit := range hits {
			key, source := gjson.Get(hit.Get("_id").Str, "@ugly").Raw, hit.Get("_source|@ugly").Raw
			if expected := gjson.Get(expectedSources[key], "@ugly").Raw; source != expected {
				return fmt.Errorf("the search copy has %s=%s, expected %q", key, source, expected)
			}
		}
		if len(hits) != len(expectedSources) {
			return fmt.Errorf("the search copy has %d documents, expected %d", len(hits), len(expectedSources))
		}
		return nil
	})
}

func (f *consumerFixture) takeSnapshot(name string) {
	f.RequireStatus(http.StatusOK, http.MethodPut, "/_snapshot/backups/"+name+"?wait_for_completion=true", `{"indices": "scans"}`)
}

func (f *consumerFixture) restoreSnapshot(name string) {
	f.RequireStatus(http.StatusOK, http.MethodDelete, "/scans?timeout=2m", "")
	f.RequireStatus(http.StatusOK, http.MethodPost, "/_snapshot/backups/"+name+"/_restore", "")
	f.RequireGreen()
}

func TestDocumentedConsumersStayExact(t *testing.T) { checkConsumersStayExact(t, 40, 2000) }

func TestDocumentedConsumersStayExactOn3000Shards(t *testing.T) {
	testutil.SkipUnlessLong(t)
	checkConsumersStayExact(t, 3000, 20_000)
}

func checkConsumersStayExact(t *testing.T, shardCount, backlogCount int) {
	f := startConsumerFixture(t, shardCount)
	f.writeArchive(backlogCount)
	f.changeScans(500)
	shardRanges := []string{fmt.Sprint("0-", shardCount-1)}
	changeAndKill := func() {
		for range 4 {
			killConsumers := f.startConsumers(shardRanges...)
			previousCount := f.pageCount.Load()
			testcluster.WaitUntil(t, func(context.Context) error {
				if f.changeScans(5); f.pageCount.Load() == previousCount {
					return errors.New("no consumer has received a change")
				}
				return nil
			})
			f.changeScans(f.random.IntN(20) + 1)
			killConsumers()
		}
	}
	changeAndKill()
	killConsumers := f.startConsumers(shardRanges...)
	for range 2 {
		f.changeScans(50)
		f.GetGateways()[0].Kill()
		f.changeScans(50)
		f.RequireNoError(f.GetGateways()[0].Start())
		f.waitUntilExact()
	}
	killConsumers()

	shardRanges = []string{fmt.Sprint("0-", shardCount/3), fmt.Sprint(shardCount/3+1, "-", shardCount-1)}
	f.changeScans(50)
	f.takeSnapshot("first")
	countBeforeSplit := f.archiveCount.Load()
	changeAndKill()
	killConsumers = f.startConsumers(shardRanges...)
	f.waitUntilExact()

	// The first restore meets running consumers. The second, of the same snapshot, meets stopped ones.
	f.restoreSnapshot("first")
	f.changeScans(100)
	f.waitUntilExact()
	killConsumers()
	f.changeScans(20)
	f.restoreSnapshot("first")
	f.changeScans(150)
	changeAndKill()
	f.startConsumers(shardRanges...)
	f.waitUntilExact()
	if repeatedCount := f.archiveCount.Load() - countBeforeSplit; repeatedCount != 0 || countBeforeSplit < int64(2*backlogCount) {
		t.Errorf("the consumers received %d unchanged scans before the split and %d since, expected at least %d and none", countBeforeSplit, repeatedCount, 2*backlogCount)
	}
}

func TestDocumentedConsumersStopAfterAPurgeAndNameTheRepair(t *testing.T) {
	f := startConsumerFixture(t, 20, "--tombstone-retention=1s")
	f.changeScans(200)
	killConsumers := f.startConsumers("0-19")
	f.waitUntilExact()
	killConsumers()
	cursor := gjson.GetBytes(f.RequireStatus(http.StatusOK, http.MethodGet, "/_syncset/changes/scans?start=now", ""), "cursor").Str
	f.changeScans(200)
	waitForRefusal(t, f.Cluster, cursor, "purged")
	for _, command := range f.newConsumers("0-19") {
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "purged: changes of shards 0-19 were missed. To repair, run this command once with REPAIR=1") {
			t.Fatalf("the consumer ends with %v: %s", err, output)
		}
	}
	// Shards purge at different times, so the repair waits until a new consumer gets no tombstone.
	waitForText(t, "[]", func() string {
		return gjson.GetBytes(f.RequireStatus(http.StatusOK, http.MethodGet, "/_syncset/changes/scans?size=10000", ""), "changes.#(deleted==true)#").Raw
	})
	for _, command := range f.newConsumers("0-19", "REPAIR=1") {
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("the repair ends with %v: %s", err, output)
		}
	}
	f.startConsumers("0-19")
	f.waitUntilExact()
}

func (f *consumerFixture) runProcedure(script, expectedOutput string, variables ...string) {
	f.t.Helper()
	if output, err := f.newCommand(variables, "bash", "-euo", "pipefail", "-c", script).CombinedOutput(); err != nil || !strings.Contains(string(output), expectedOutput) {
		f.t.Fatalf("%s\nends with %v: %s, expected %q", script, err, output, expectedOutput)
	}
}

// startSearchProxy adds OpenSearch's rules for expunging to the search index: a segment with few deletions is skipped
// unless a setting forbids that, and the first merge finds the deleted documents still retained for replicas.
// The first request for statistics gets a 503 without a body.
func (f *consumerFixture) startSearchProxy() (proxyURL string, hasDeletedDocuments *atomic.Bool) {
	nodeURL, err := url.Parse(f.GetNodes()[0].URL)
	f.RequireNoError(err)
	hasDeletedDocuments = new(atomic.Bool)
	hasDeletedDocuments.Store(true)
	var expungesAll, hasMerged, hasFailed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch strings.TrimPrefix(request.URL.Path, "/scans-search/") {
		case "_settings":
			body, _ := io.ReadAll(request.Body)
			expungesAll.Store(gjson.GetBytes(body, `index\.merge\.policy\.expunge_deletes_allowed`).Raw == "0")
			fmt.Fprint(writer, `{"acknowledged":true}`)
		case "_stats/docs":
			if !hasFailed.Swap(true) {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			fmt.Fprintf(writer, `{"_shards":{"failed":0},"_all":{"total":{"docs":{"deleted":%d}}}}`, map[bool]int{true: 1}[hasDeletedDocuments.Load()])
		case "_forcemerge":
			if hasMerged.Swap(true) && expungesAll.Load() {
				hasDeletedDocuments.Store(false)
			}
			fallthrough
		default:
			httputil.NewSingleHostReverseProxy(nodeURL).ServeHTTP(writer, request)
		}
	}))
	f.t.Cleanup(server.Close)
	return server.URL, hasDeletedDocuments
}

// listFilesWith returns the files under directories that contain text.
func (f *consumerFixture) listFilesWith(text string, directories ...string) (paths []string) {
	for _, directory := range directories {
		f.RequireNoError(filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
				paths = append(paths, path)
			}
			return nil
		}))
	}
	return paths
}

func TestDocumentedVoidingAndErasure(t *testing.T) {
	const customer, scanPath = "Zq'8Kx-Wv3", "/scans/_create/scan-a?routing=E1"
	f, scripts := startConsumerFixture(t, 4), listDocumentedScripts(t)
	f.startConsumers("0-3")
	f.changeScans(20)
	for _, path := range []string{scanPath, "/scans/_create/scan-b?routing=E1"} {
		f.RequireStatus(http.StatusCreated, http.MethodPut, path, `{"customer":"`+customer+`"}`)
	}
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/state-E1?routing=E1", `{"state":"sorted"}`)
	f.runProcedure(scripts[0], `"result":"updated"`, "SCAN=scan-a", "PARCEL=E1")
	f.RequireStatus(http.StatusConflict, http.MethodPut, scanPath, `{"customer":"`+customer+`"}`)
	f.waitUntilExact()
	if invoices := f.queryInvoices(); !strings.Contains(invoices, customer+"|1\n") {
		t.Fatalf("the invoices are\n%sexpected one scan of %s", invoices, customer)
	}

	f.takeSnapshot("before")
	directories := []string{f.directory, f.repositoryPath, f.GetNodes()[0].DataDirectory, f.GetNodes()[1].DataDirectory, f.GetNodes()[2].DataDirectory}
	for _, directory := range directories[:2] {
		if len(f.listFilesWith(customer, directory)) == 0 {
			t.Fatalf("no file in %s has the customer's name before the erasure", directory)
		}
	}
	customerPath := filepath.Join(f.directory, "customer.txt")
	f.RequireNoError(os.WriteFile(customerPath, []byte(customer), 0o600))
	f.runProcedure(scripts[1], "false\n0\n")
	f.RequireNoError(os.Remove(customerPath))
	f.RequireStatus(http.StatusNotFound, http.MethodGet, "/scans/_doc/state-E1?routing=E1", "")
	f.waitUntilExact()
	searchURL, hasDeletedDocuments := f.startSearchProxy()
	f.runProcedure(scripts[2], "false\n", "SEARCH_URL="+searchURL)
	if hasDeletedDocuments.Load() {
		t.Error("the procedure ended while the search cluster had deleted documents")
	}
	f.takeSnapshot("after")
	f.RequireStatus(http.StatusOK, http.MethodDelete, "/_snapshot/backups/before", "")
	waitForText(t, "[]", func() string { return fmt.Sprint(f.listFilesWith(customer, directories...)) })
}
