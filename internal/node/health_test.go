package node

import (
	"os"
	"testing"
	"time"
)

func TestSlowDiskVerdict(t *testing.T) {
	for name, test := range map[string]struct {
		durations              []time.Duration
		transferTime           time.Duration
		isCPUStarved, expected bool
	}{
		"every sync is slow":    {[]time.Duration{100 * time.Millisecond}, time.Millisecond, false, true},
		"some syncs are fast":   {[]time.Duration{400 * time.Millisecond, time.Millisecond}, 0, false, false},
		"the CPU is starved":    {[]time.Duration{100 * time.Millisecond}, 0, true, false},
		"the batches are large": {[]time.Duration{100 * time.Millisecond}, 60 * time.Millisecond, false, false},
	} {
		monitor := healthMonitor{
			checkCPUStarvation: func() bool { return test.isCPUStarved },
			getTransferTime:    func() time.Duration { return test.transferTime },
		}
		now, isSlow := time.Now(), false
		for index := range 40 {
			duration := test.durations[index%len(test.durations)]
			now = now.Add(duration)
			isSlow = monitor.observeSync(now, duration) || isSlow
		}
		if isSlow != test.expected {
			t.Errorf("%s: isSlow=%t, expected %t", name, isSlow, test.expected)
		}
	}
}

func TestProbeEndsTheVerdictOnAFastDisk(t *testing.T) {
	s := newTestStorage(t, nil)
	s.options.DataDirectory = t.TempDir()
	s.health.slowUntil.Store(getUptime(time.Now().Add(2 * probeInterval)))
	s.probeSlowDisk()
	if entries, err := os.ReadDir(s.options.DataDirectory); err != nil || len(entries) > 0 || s.health.isProbing.Load() {
		t.Fatalf("entries=%v, err=%v and isProbing=%t, expected an empty directory and no verdict", entries, err, s.health.isProbing.Load())
	}
}
