package jitter_test

import (
	"testing"
	"time"

	"syncset/internal/core/jitter"
)

func TestPeakIsCappedAndDecays(t *testing.T) {
	var peak jitter.Peak
	peak.AddSample(time.Second, time.Hour)
	peak.AddSample(2*time.Second, 10*time.Millisecond)
	if actual := peak.GetValue(7 * time.Second); actual != 100*time.Millisecond {
		t.Fatalf("the peak is %s after two half-lives, expected 100ms", actual)
	}
}

func TestOnlySustainedDelaysAreAShortageOfCPUTime(t *testing.T) {
	var delay jitter.SchedulingDelay
	var now time.Duration
	addSamples := func(count int, sample time.Duration, expected bool) {
		t.Helper()
		for range count {
			now += 100 * time.Millisecond
			delay.AddSample(now, sample)
		}
		if actual := delay.IsShortOfCPU(now); actual != expected {
			t.Fatalf("IsShortOfCPU=%t after %d samples of %s, expected %t", actual, count, sample, expected)
		}
	}
	addSamples(100, time.Millisecond, false)
	addSamples(1, 7*time.Second, false)
	addSamples(20, 4*time.Millisecond, true)
	addSamples(250, 0, true)
	addSamples(100, 0, false)
}
