package linkmonitor

import "testing"

func TestHighQuantileOfFewSamplesIsTheirMaximum(t *testing.T) {
	const fastBucket, slowBucket = 10 * bucketsPerDoubling, 15 * bucketsPerDoubling
	for sampleCount, expectsMaximum := range map[uint32]bool{1: true, 2: true, 9: true, 11: false} {
		h := &histogram{sampleCount: sampleCount}
		h.buckets[fastBucket], h.buckets[slowBucket] = sampleCount-1, 1
		if latencyUs := h.getQuantile(reportedQuantile); (latencyUs >= 1<<15) != expectsMaximum {
			t.Errorf("sampleCount=%d: latencyUs=%d, expectsMaximum=%t", sampleCount, latencyUs, expectsMaximum)
		}
	}
}
