package rest

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"

	"syncset/internal/testutil"
)

// A client sends a request thinkTime after each response, and each permit takes permitWait.
func TestPermitPrecedesTheReadOnlyAfterALongWait(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		permitWait, thinkTime time.Duration
		// expectedTimes are the starts of the waits for permits.
		expectedTimes []time.Duration
	}{
		"short waits":                {millisecond, 5 * millisecond, []time.Duration{5 * millisecond, 11 * millisecond, 17 * millisecond}},
		"busy client":                {100 * millisecond, 5 * millisecond, []time.Duration{5 * millisecond, 105 * millisecond, 205 * millisecond}},
		"early permits expire":       {100 * millisecond, 200 * millisecond, []time.Duration{200 * millisecond, 300 * millisecond, 500 * millisecond, 600 * millisecond, 800 * millisecond}},
		"wait exceeds the idle time": {3 * time.Second, 0, []time.Duration{0, 3 * time.Second, 6 * time.Second}},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, server := net.Pipe()
			defer client.Close()
			startTime, times := time.Now(), []time.Duration(nil)
			conn := &connection{Conn: server, listener: &suspendingListener{acquirePermit: func() {
				times = append(times, time.Since(startTime))
				time.Sleep(test.permitWait)
			}}}
			for range 3 {
				time.AfterFunc(test.thinkTime, func() { _, _ = io.WriteString(client, "G") })
				handleConnectionState(conn, fasthttp.StateIdle)
				testutil.RequireNoError(t, conn.SetReadDeadline(time.Now().Add(suspendDelay)))
				_, err := conn.readSocket(make([]byte, 1))
				testutil.RequireNoError(t, err)
				handleConnectionState(conn, fasthttp.StateActive)
			}
			if !slices.Equal(times, test.expectedTimes) {
				t.Errorf("%s: the waits for permits began at %v, expected %v", name, times, test.expectedTimes)
			}
		})
	}
}
