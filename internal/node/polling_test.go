package node

import (
	"log/slog"
	"net"
	"runtime"
	"testing"
	"time"

	"syncset/internal/metrics"
	"syncset/internal/testutil"
)

// pollingModel feeds a pollingPolicy with samples of a constant load.
type pollingModel struct {
	pollingPolicy
	sample     loadSample
	startCount int
}

func newPollingModel(requestRate int) *pollingModel {
	m := &pollingModel{sample: loadSample{time: time.Unix(1000, 0), hasSyncedLog: true, hasLowLatency: true, connectionCount: 133}}
	m.pollingPolicy = newPollingPolicy(m.sample.time)
	m.setRate(requestRate)
	return m
}

func (m *pollingModel) setRate(requestRate int) {
	m.sample.requestCount = int(float64(requestRate) * busySampleInterval.Seconds())
}

func (m *pollingModel) advanceTime(duration time.Duration) (isPolling bool) {
	for range duration / busySampleInterval {
		wasPolling := m.isPolling
		m.sample.time = m.sample.time.Add(busySampleInterval)
		if m.applySample(m.sample); m.isPolling && !wasPolling {
			m.startCount++
		}
	}
	return m.isPolling
}

func TestPollingNeedsEveryCondition(t *testing.T) {
	if !newPollingModel(2800).advanceTime(time.Second) {
		t.Fatal("no polling after 1 s at the target load")
	}
	for name, modifyLoad := range map[string]func(*pollingModel){
		"idle":             func(m *pollingModel) { m.setRate(0) },
		"light load":       func(m *pollingModel) { m.setRate(1500) },
		"saturation":       func(m *pollingModel) { m.setRate(30_000); m.sample.connectionCount = 10_000 },
		"closed-loop":      func(m *pollingModel) { m.sample.connectionCount = 16 },
		"high latency":     func(m *pollingModel) { m.sample.hasLowLatency = false },
		"disk reads":       func(m *pollingModel) { m.sample.hasReadDisk = true },
		"failover":         func(m *pollingModel) { m.sample.hasDisruption = true },
		"reads or gateway": func(m *pollingModel) { m.sample.hasSyncedLog = false },
	} {
		m := newPollingModel(2800)
		if modifyLoad(m); m.advanceTime(time.Minute) || m.startCount != 0 {
			t.Errorf("%s: polling started %d times, expected 0", name, m.startCount)
		}
		m = newPollingModel(2800)
		m.advanceTime(time.Minute)
		if modifyLoad(m); m.advanceTime(500 * time.Millisecond) {
			t.Errorf("%s: still polling after 500 ms", name)
		}
	}
}

func TestPollingThatRaisesLatencyBacksOff(t *testing.T) {
	m := newPollingModel(2800)
	for range 10 * time.Minute / busySampleInterval {
		m.sample.hasLowLatency = !m.advanceTime(busySampleInterval)
	}
	if m.startCount < 2 || m.startCount > 20 {
		t.Errorf("polling started %d times in 10 minutes, expected 2 to 20", m.startCount)
	}
	if m.sample.hasLowLatency = true; !m.advanceTime(2 * maxPollingDelay) {
		t.Error("no polling after the latency has stayed low")
	}
}

func TestEverySyncCompletesAcrossChangesOfPollingMode(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1") // This turns adaptParallelism off.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	options := newMinimalOptions()
	options.DataDirectory, options.TransportListen, options.Controllers = t.TempDir(), "127.0.0.1:0", []string{listenSilently(t)}
	options.Recorder, options.Logger = metrics.NewRecorder(), slog.New(slog.DiscardHandler)
	n, err := Start(options)
	requireNoError(t, err)
	l := n.loop
	for batch := uint64(1); batch <= 40; batch++ {
		l.load.isPolling.Store(true)
		testutil.WaitUntil(t, "the loop polls", func() bool { return queryLoop(l, func() bool { return l.defersSync }) })
		runtime.GC() // It must be able to stop the sleeping loop.
		queryLoop(l, func() bool {
			l.SyncLog(batch)
			l.load.isPolling.Store(batch%2 == 0)
			return true
		})
		testutil.WaitUntil(t, "the sync completes", func() bool {
			return queryLoop(l, func() bool { return l.deferredBatch == 0 && len(l.syncs) == 0 })
		})
	}
	requireNoError(t, n.Close())
}

// listenSilently returns the address of a listener that accepts no connection.
func listenSilently(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}
