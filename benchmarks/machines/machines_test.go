package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"
)

func TestSelectGeneratorsDropsOnlySlowSpares(t *testing.T) {
	latencies := map[int]time.Duration{0: 20, 1: failedGeneratorLatency, 2: 22, 3: 50, 4: 30}
	for minCount, expected := range map[int][]int{1: {0, 2, 4}, 4: {0, 2, 4, 3}, 5: {0, 2, 4, 3, 1}} {
		if actual := selectGenerators(latencies, minCount); !slices.Equal(actual, expected) {
			t.Errorf("minCount=%d selected %v, expected %v", minCount, actual, expected)
		}
	}
}

func TestShardIsListedOnTheMachineThatStoresIt(t *testing.T) {
	m, usedIndices := machine{repositories: indexRange{first: 7, count: 4}}, map[int]bool{}
	for shard := range 40 {
		objectIndex := m.findRepositoryIndex(httptest.NewRequest(http.MethodPut, fmt.Sprintf("/backups/data/index.%d/file", shard), nil))
		listIndex := m.findRepositoryIndex(httptest.NewRequest(http.MethodGet, fmt.Sprintf("/backups/?prefix=data%%2Findex.%d%%2F", shard), nil))
		if objectIndex != listIndex || !m.repositories.containsIndex(objectIndex) {
			t.Errorf("shard %d is stored on machine %d and listed on %d, expected one of %+v", shard, objectIndex, listIndex, m.repositories)
		}
		usedIndices[objectIndex] = true
	}
	if len(usedIndices) != m.repositories.count {
		t.Errorf("shards are on the machines %v, expected all of %+v", usedIndices, m.repositories)
	}
}
