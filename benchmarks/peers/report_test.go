package main

import (
	"slices"
	"testing"

	"syncset/internal/tools/bench"
)

func TestRatiosUseEachRoundsBestPeer(t *testing.T) {
	c := new(comparison)
	for round, scores := range []map[string]float64{
		{syncsetName: 80, openSearchName: 10, mongoDBName: 20, valkeyName: 70},
		{syncsetName: 80, openSearchName: 40, mongoDBName: 20, valkeyName: 70},
	} {
		for name, score := range scores {
			summary := bench.Summary{OperationsPerCPUSecond: &score, P99MS: 80 / score}
			c.Measurements = append(c.Measurements, measurement{Row: "row", System: name, Round: round, Summary: summary})
		}
	}
	for _, isLatency := range []bool{false, true} {
		r := row{name: "row", isLatency: isLatency, peerNames: documentStoreNames, requiredRatio: 3, aimRatio: 5}
		if ratios := c.computeRatios(r, syncsetName); !slices.Equal(ratios, []float64{4, 2}) || r.judgeRatios(ratios) != "missed" {
			t.Errorf("isLatency=%t: ratios are %v (%s), expected 4 and 2 (missed)", isLatency, ratios, r.judgeRatios(ratios))
		}
	}
}
