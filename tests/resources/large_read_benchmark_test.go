package resources

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// BenchmarkLargeReadsByKey has one client per CPU. SYNCSET_TEST_EXECUTABLE selects another release.
func BenchmarkLargeReadsByKey(b *testing.B) {
	for _, c := range []struct{ sourceSize, documentCount, batchCount int }{{1 << 20, 200, 1}, {100 << 10, 2000, 20}, {300, 200_000, 5000}} {
		cluster := testcluster.Start(b, devcluster.Options{NodeCount: 1, ControllerCount: 1})
		cluster.RequireIndex("scans", 1, 0)
		text := make([]byte, c.sourceSize*3/4)
		_, _ = rand.NewChaCha8([32]byte{}).Read(text) // It never fails.
		source, client := base64.StdEncoding.EncodeToString(text), cluster.RequireClient()
		for start := 0; start < c.documentCount; start += c.batchCount {
			var body []byte
			for number := start; number < start+c.batchCount; number++ {
				body = fmt.Appendf(body, `{"index":{"_id":"%d"}}`+"\n"+`{"text":"%s"}`+"\n", number, source)
			}
			testcluster.WaitUntil(b, func(ctx context.Context) error {
				response, err := client.Send(ctx, http.MethodPost, "/scans/_bulk", body)
				if err == nil && !bytes.Contains(response.Body, []byte(`"errors":false`)) {
					err = fmt.Errorf("status %d: %.300s", response.StatusCode, response.Body)
				}
				return err
			})
		}
		cluster.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_forcemerge?timeout=5m", "")
		b.Run(fmt.Sprintf("size=%d,count=%d", c.sourceSize, c.batchCount), func(b *testing.B) {
			var nextNumber atomic.Int64
			b.SetBytes(int64(c.sourceSize * c.batchCount))
			b.RunParallel(func(iterations *testing.PB) {
				for ids := make([]string, c.batchCount); iterations.Next(); {
					for i := range ids {
						ids[i] = fmt.Sprintf(`"%d"`, nextNumber.Add(7919)%int64(c.documentCount))
					}
					response, err := client.Send(b.Context(), http.MethodPost, "/scans/_mget", []byte(`{"ids":[`+strings.Join(ids, ",")+`]}`))
					if err != nil || len(response.Body) < c.sourceSize*c.batchCount {
						b.Errorf("error=%v, status %d: %.300s", err, response.StatusCode, response.Body)
						return
					}
				}
			})
		})
	}
}
