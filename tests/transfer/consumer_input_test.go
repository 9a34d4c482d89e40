package transfer

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

func (f *consumerFixture) writeScan(routing, id, source string) {
	action, _ := json.Marshal(map[string]string{"routing": routing, "_id": id})
	if result := f.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_bulk?timeout=60s", fmt.Sprintf("{\"index\":%s}\n%s\n", action, source)); gjson.GetBytes(result, "errors").Bool() {
		f.t.Fatalf("the write of id=%q failed: %s", id, result)
	}
}

// waitForInvoices also requires that the search copy has the exact bytes of each source.
func (f *consumerFixture) waitForInvoices(expected string) {
	f.t.Helper()
	listSources := func(index string) string {
		var sources []string
		for _, hit := range f.scrollHits(index) {
			sources = append(sources, hit.Get("_source").Raw)
		}
		return strings.Join(slices.Sorted(slices.Values(sources)), "\n")
	}
	waitForText(f.t, expected, f.queryInvoices)
	waitForText(f.t, listSources("scans"), func() string { return listSources("scans-search") })
}

// No document that the index accepts may stop a consumer, or be missed by a procedure.
func TestDocumentedConsumersAcceptUnusualDocuments(t *testing.T) {
	const scanID, parcel = `a/b?c#d %41'"é`, "P&routing=Q +[1]"
	f, scripts := startConsumerFixture(t, 4), listDocumentedScripts(t)
	longID, longRouting := strings.Repeat("é", 256), strings.Repeat("😀", 256)
	f.writeScan(longRouting, longID, `{"customer":7}`)
	f.writeScan(longRouting, longID[2:], `{"customer":"7"}`)
	f.writeScan("nul\x00routing", "nul\x00\n\"id", `{"customer":7}`)
	f.writeScan(parcel, scanID, `{"customer":"Åse \"O'Neil\" 😀"}`)
	f.writeScan(parcel, "numbers", `{"customer":"Åse \"O'Neil\" 😀","weights":[1e999,1.10,0.12345678901234567890123,`+strings.Repeat("9", 5000)+`]}`)
	f.writeScan("P1", "empty", `{}`)
	f.writeScan("P1", "null", `{"customer":null,"voided":false}`)
	f.writeScan("P1", "object", `{"customer":{"id":[1,true]}}`)
	const initialInvoices = "|2\n7|3\n{\"id\":[1,true]}|1\nÅse \"O'Neil\" 😀|2\n"
	f.startConsumers("0-3")
	f.waitForInvoices(initialInvoices)
	f.takeSnapshot("first")

	f.runProcedure(scripts[0], `"result":"updated"`, "SCAN="+scanID, "PARCEL="+parcel)
	f.RequireNoError(os.WriteFile(filepath.Join(f.directory, "customer.txt"), []byte("\ufeff7\r\n"), 0o600))
	f.runProcedure(scripts[1], "false\n0\n")
	f.waitForInvoices("|2\n{\"id\":[1,true]}|1\nÅse \"O'Neil\" 😀|1\n")
	f.restoreSnapshot("first")
	f.waitForInvoices(initialInvoices)
}

// Together the documents exceed the 32 MiB that one _mget returns from a shard, or a small budget.
func TestDocumentedConsumerRefetchesLargeDocuments(t *testing.T) {
	for _, budget := range []string{"64MiB", "1GiB"} {
		t.Run(budget, func(t *testing.T) {
			f := startConsumerFixture(t, 1, "--memory-budget="+budget)
			f.proxyURL = f.GetNodes()[0].URL
			f.writeScan("P1", "voided", `{"customer":"small","voided":true}`)
			f.takeSnapshot("first")
			writeLargeScans := func(customer string) {
				for number := range 40 {
					f.writeScan("P1", fmt.Sprint(number), fmt.Sprintf(`{"customer":%q,"text":"%1000000d"}`, customer, 0))
				}
			}
			writeLargeScans("lost")
			killConsumer := startKillable(t, f.newConsumers("0")[0])
			waitForText(t, "lost|40\n", f.queryInvoices)
			killConsumer()
			f.restoreSnapshot("first")
			writeLargeScans("large")
			startKillable(t, f.newConsumers("0")[0])
			waitForText(t, "large|40\n", f.queryInvoices)
		})
	}
}
