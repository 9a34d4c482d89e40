package compatibility

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"github.com/valyala/fasthttp"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const benchmarkParcelCount = 1000

// BenchmarkHistory compares histories over a pattern, which need a catalog check, with those over the
// same indices by name, which do not.
func BenchmarkHistory(b *testing.B) {
	cluster := testcluster.Start(b, devcluster.Options{NodeCount: 6})
	for _, load := range []struct{ indexCount, rate int }{{1, 300}, {1, 6000}, {30, 600}} {
		prefix := fmt.Sprintf("scans-%d-%d-", load.indexCount, load.rate)
		var names []string
		for day := range load.indexCount {
			names = append(names, fmt.Sprint(prefix, day))
			cluster.RequireIndex(names[day], 6, 2)
		}
		const scanCount = 10
		var body strings.Builder
		for scan := range scanCount * benchmarkParcelCount {
			fmt.Fprintf(&body, "{\"create\":{\"_index\":%q,\"_id\":\"%d\",\"routing\":\"P%d\"}}\n{\"padding\":\"%0286d\"}\n", names[scan%len(names)], scan, scan/scanCount, 0)
		}
		cluster.RequireStatus(200, "POST", "/_bulk", body.String())
		for _, variant := range slices.Repeat([][2]string{{"names", strings.Join(names, ",")}, {"pattern", prefix + "*"}}, 3) {
			b.Run(fmt.Sprintf("indices=%d/rate=%d/%s", load.indexCount, load.rate, variant[0]), func(b *testing.B) {
				measureHistories(b, cluster, variant[1], load.rate, scanCount)
			})
		}
	}
}

// measureHistories sends b.N histories of Zipf-distributed parcels, open-loop at rate per second.
func measureHistories(b *testing.B, cluster *testcluster.Cluster, expression string, rate int, expectedHitCount int64) {
	client, nodes := &fasthttp.Client{MaxConnsPerHost: rate, MaxConnWaitTimeout: time.Minute}, cluster.GetNodes()
	defer client.CloseIdleConnections()
	parcels := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, benchmarkParcelCount-1)
	startCPUSeconds, err := devcluster.SumCPUSeconds(nodes...)
	cluster.RequireNoError(err)
	var group sync.WaitGroup
	startTime, durations := time.Now(), make([]time.Duration, b.N)
	for i := range b.N {
		sendTime, parcel := startTime.Add(time.Duration(i)*time.Second/time.Duration(rate)), parcels.Uint64()
		time.Sleep(time.Until(sendTime))
		group.Go(func() {
			var request fasthttp.Request
			var response fasthttp.Response
			request.SetRequestURI(nodes[i%len(nodes)].URL + "/" + expression + "/_search")
			request.Header.SetMethod("POST")
			request.Header.SetContentType("application/json")
			request.SetBodyString(fmt.Sprintf(`{"query":{"term":{"_routing":"P%d"}}}`, parcel))
			err := client.Do(&request, &response)
			if durations[i] = time.Since(sendTime); err != nil || gjson.GetBytes(response.Body(), "hits.hits.#").Int() != expectedHitCount {
				b.Errorf("history of P%d: error %v, body %.200s, expected %d hits", parcel, err, response.Body(), expectedHitCount)
			}
		})
	}
	group.Wait()
	endCPUSeconds, err := devcluster.SumCPUSeconds(nodes...)
	cluster.RequireNoError(err)
	slices.Sort(durations)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((endCPUSeconds-startCPUSeconds)*1e6/float64(b.N), "node-cpu-µs/op")
	b.ReportMetric(durations[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(durations[b.N*99/100].Seconds()*1e3, "p99-ms")
}
