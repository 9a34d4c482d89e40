package faults

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// unnoticedPartitionFlags keep the controllers from changing any shard's configuration.
var unnoticedPartitionFlags = []string{"--failure-timeout=10m"}

// addObservationTimeout ends a request that must not succeed.
func addObservationTimeout(path string) string {
	return fmt.Sprintf("%s?timeout=%dms", path, observationPeriod.Milliseconds())
}

// splitNodes returns the members of the index's first shard, the primary first, and the other nodes.
func (f *fixture) splitNodes(index string) (members, others processes) {
	f.t.Helper()
	primary, replicas := f.RequireAllCopies(index, 0)
	members = append(processes{primary}, replicas...)
	return members, slices.DeleteFunc(slices.Clone(f.GetNodes()), func(node *devcluster.Process) bool { return slices.Contains(members, node) })
}

// requireNodeBody requires a 200 whose body contains expectedPart.
func (f *fixture) requireNodeBody(node *devcluster.Process, method, path, body, expectedPart string) {
	f.t.Helper()
	if actual := f.requireNodeStatus(node, method, path, body, http.StatusOK).Body; !strings.Contains(string(actual), expectedPart) {
		f.t.Fatalf("%s %s on %s returned %s, expected it to contain %s", method, path, node.Name, actual, expectedPart)
	}
}

func TestIndexDeletionNeedsOnlyOneMemberOfEachShard(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{NodeCount: 4, ControllerFlags: unnoticedPartitionFlags})
	f.RequireIndex("expired", 1, 2)
	f.RequireStatus(http.StatusCreated, http.MethodPut, "/expired/_doc/scan", scanSource)
	members, others := f.splitNodes("expired")
	defer f.network.BlockBothWays(members[:2], f.GetControllers())()

	f.requireNodeBody(others[0], http.MethodDelete, "/expired", "", `"acknowledged":true`)
	path := addObservationTimeout("/expired/_doc/scan")
	f.requireNodeStatus(members[0], http.MethodGet, path, "", http.StatusServiceUnavailable)
	f.requireNodeStatus(members[0], http.MethodPut, path, scanSource, http.StatusServiceUnavailable, http.StatusInternalServerError)
}

func TestIndexIsNotGoneWhileItsShardCanServe(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{NodeCount: 6, ControllerFlags: unnoticedPartitionFlags})
	f.RequireIndex("expired", 1, 2)
	members, others := f.splitNodes("expired")
	heal := f.network.BlockBothWays(members, slices.Concat(others, f.GetControllers()))

	f.requireNodeStatus(others[0], http.MethodDelete, addObservationTimeout("/expired"), "", http.StatusInternalServerError)
	f.requireNodeStatus(members[0], http.MethodPut, "/expired/_doc/scan", scanSource, http.StatusCreated)
	for _, request := range [][3]string{
		{http.MethodGet, "/expired/_doc/scan"}, {http.MethodGet, "/exp*/_count"}, {http.MethodPut, "/expired"}, {http.MethodPut, "/expired/_doc/other", scanSource},
	} {
		f.requireNodeStatus(others[0], request[0], addObservationTimeout(request[1]), request[2], http.StatusServiceUnavailable)
	}

	heal()
	f.requireNodeStatus(others[0], http.MethodPut, "/expired", "", http.StatusOK)
	f.RequireGreen()
	for _, node := range f.GetNodes() {
		f.requireNodeStatus(node, http.MethodGet, "/expired/_doc/scan", "", http.StatusNotFound)
	}
}

func TestRemovingLostNodeCompletesIndexDeletion(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{NodeCount: 4})
	f.RequireIndex("expired", 1, 0)
	members, others := f.splitNodes("expired")
	members[0].Kill()
	f.requireNodeStatus(others[0], http.MethodDelete, addObservationTimeout("/expired"), "", http.StatusInternalServerError)
	f.requireNodeBody(others[0], http.MethodGet, "/_syncset/status", "", "start or reconnect "+members[0].Name)

	testcluster.WaitUntil(t, func(ctx context.Context) error {
		return f.RequireClient(others[0]).SendJSON(ctx, http.MethodDelete, "/_syncset/nodes/"+members[0].Name, nil, nil)
	})
	f.requireNodeStatus(others[0], http.MethodGet, "/expired/_doc/scan", "", http.StatusNotFound)
	f.requireNodeStatus(others[0], http.MethodPut, "/expired/_doc/scan", scanSource, http.StatusCreated)
}
