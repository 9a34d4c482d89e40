package faults

import (
	"net/http"
	"slices"
	"testing"

	"syncset/internal/tools/devcluster"
)

func TestPatternOnIsolatedNodesNeverOmitsNewerIndex(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{NodeCount: 6})
	f.RequireIndex("scans-1", 1, 2)
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans-1/_doc/first", scanSource)
	isolated, others := f.splitNodes("scans-1")
	heal := f.network.BlockBothWays(isolated, slices.Concat(others, f.GetControllers()))
	f.requireNodeStatus(others[0], http.MethodGet, "/_cluster/health?wait_for_nodes=3", "", http.StatusOK)
	f.requireNodeStatus(others[0], http.MethodPut, "/scans-2/_doc/second", scanSource, http.StatusCreated)

	for _, path := range []string{"/scans-*/_search", "/scans-*/_count"} {
		f.requireNodeStatus(isolated[0], http.MethodGet, addObservationTimeout(path), "", http.StatusServiceUnavailable)
	}
	f.requireNodeBody(isolated[0], http.MethodGet, "/scans-1/_count", "", `"count":1`)
	// Three of six witnesses are no read quorum, so the control plane confirms this one.
	f.requireNodeBody(others[0], http.MethodGet, "/scans-2*/_count", "", `"count":1`)
	heal()
	f.requireNodeBody(isolated[0], http.MethodGet, "/scans-*/_count", "", `"count":2`)
}

func TestPatternIncludesNewerIndexOnNodesWithoutControllers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{NodeCount: 6, ControllerFlags: unnoticedPartitionFlags})
	f.RequireIndex("scans-1", 1, 0)
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans-1/_doc/first", scanSource)
	cutOff, others := f.splitNodes("scans-1")
	defer f.network.BlockBothWays(cutOff, f.GetControllers())()
	// A draining node gets no copy of the new index.
	f.requireNodeStatus(others[0], http.MethodPut, "/_syncset/nodes/"+cutOff[0].Name+"/drain", "", http.StatusOK)
	f.requireNodeStatus(others[0], http.MethodPut, "/scans-2/_doc/second", scanSource, http.StatusCreated)
	f.requireNodeBody(cutOff[0], http.MethodGet, "/scans-*/_count", "", `"count":2`)
}

func TestPatternNeedsNeitherControllersNorEveryWitness(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{NodeCount: 6})
	f.RequireIndex("scans-1", 1, 2)
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans-1/_doc/first", scanSource)
	_, others := f.splitNodes("scans-1")
	devcluster.KillAll(f.GetControllers()...)
	others[0].Kill()
	f.RequireNoError(others[1].Pause())
	for _, node := range f.GetActiveNodes() {
		f.requireNodeBody(node, http.MethodGet, "/scans-*/_count", "", `"count":1`)
	}
}

func TestRaisedMinimumIsAcknowledgedOnlyOnceItHolds(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{NodeCount: 3, ControllerFlags: unnoticedPartitionFlags})
	f.RequireIndex("single", 1, 0)
	members, others := f.splitNodes("single")
	primary := members[0]
	heal := f.network.BlockBothWays(members, others)

	const settings = `{"number_of_replicas":2,"min_in_sync_copies":3}`
	f.requireNodeBody(primary, http.MethodPut, addObservationTimeout("/single/_settings"), settings, `"acknowledged":false`)
	f.requireNodeBody(primary, http.MethodGet, "/single/_settings", "", `"min_in_sync_copies":"1"`)
	f.requireNodeStatus(primary, http.MethodPut, "/single/_doc/scan", scanSource, http.StatusCreated)

	heal()
	f.requireNodeBody(primary, http.MethodPut, "/single/_settings", settings, `"acknowledged":true`)
	f.requireNodeBody(primary, http.MethodPut, "/single/_doc/scan", scanSource, `"successful":3`)
	f.requireNodeBody(primary, http.MethodGet, "/single/_settings", "", `"min_in_sync_copies":"3"`)
}

func TestNodeThatMissedCreationServesIndexWithoutControllers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{NodeCount: 4, ControllerFlags: unnoticedPartitionFlags})
	outdated, other := f.GetNodes()[0], f.GetNodes()[1]
	f.network.BlockBothWays(processes{outdated}, f.GetControllers())
	f.requireNodeStatus(other, http.MethodPut, "/_syncset/nodes/"+outdated.Name+"/drain", "", http.StatusOK)
	f.requireNodeStatus(other, http.MethodPut, "/scans-2/_doc/scan", scanSource, http.StatusCreated)
	devcluster.KillAll(f.GetControllers()...)
	f.requireNodeStatus(other, http.MethodGet, "/scans-2/_doc/scan?timeout=3s", "", http.StatusOK)
	f.requireNodeStatus(outdated, http.MethodGet, "/scans-2/_doc/scan?timeout=8s", "", http.StatusOK)
}

func TestPatternSurvivesMajorityLossDuringDeletion(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{NodeCount: 3, ControllerFlags: unnoticedPartitionFlags})
	f.RequireIndex("scans-1", 1, 0)
	f.RequireIndex("scans-2", 1, 2)
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/scans-2/_doc/scan", scanSource)
	members, others := f.splitNodes("scans-1")
	// The partition only keeps the deletion between its two entries until the controllers stop.
	f.network.BlockBothWays(members, f.GetControllers())
	f.requireNodeStatus(others[0], http.MethodDelete, "/scans-1?timeout=1s", "", http.StatusInternalServerError)
	f.requireNodeStatus(others[0], http.MethodPut, "/unrelated?wait_for_active_shards=0", "", http.StatusOK)
	devcluster.KillAll(f.GetControllers()...)
	// This catalog check makes the only member fetch and apply the deletion.
	f.requireNodeBody(members[0], http.MethodGet, "/scans-2*/_count", "", `"count":1`)
	f.requireNodeBody(members[0], http.MethodGet, "/_cat/indices?local=true", "", "deleting")
	for _, node := range f.GetNodes() {
		f.requireNodeBody(node, http.MethodGet, "/scans-*/_count?timeout=3s", "", `"count":1`)
	}
}
