package faults

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
)

const swapToNew = `{"actions":[{"remove":{"index":"*","alias":"parcels"}},{"add":{"index":"new","alias":"parcels"}}]}`

// startAliasFixture has the indices old, with the alias parcels, and new. Every process has used the alias.
func startAliasFixture(t *testing.T, options devcluster.Options, oldShardCount int) *fixture {
	f := startFixture(t, options)
	f.RequireIndex("old", oldShardCount, 2)
	f.RequireIndex("new", 1, 2)
	f.RequireStatus(http.StatusOK, http.MethodPut, "/old/_alias/parcels", "")
	for _, process := range slices.Concat(f.GetNodes(), f.GetGateways()) {
		f.requireNodeStatus(process, http.MethodPut, "/parcels/_doc/"+process.Name, scanSource, http.StatusCreated)
	}
	return f
}

func TestProcessesWithoutControllersFollowASwapAndABlock(t *testing.T) {
	t.Parallel()
	f := startAliasFixture(t, devcluster.Options{NodeCount: 4, GatewayCount: 1, ControllerFlags: unnoticedPartitionFlags}, 1)
	members, others := f.splitNodes("old")
	outdated := append(others, f.GetGateways()...)
	defer f.network.BlockBothWays(outdated, f.GetControllers())()

	f.requireNodeBody(members[0], http.MethodPost, "/_aliases", swapToNew, `"acknowledged":true`)
	f.requireNodeBody(members[0], http.MethodPut, "/old/_block/write", "", `"acknowledged":true`)
	for _, process := range outdated {
		f.requireNodeStatus(process, http.MethodPut, "/old/_doc/late?timeout=60s", scanSource, http.StatusForbidden)
		response := f.requireNodeStatus(process, http.MethodPut, "/parcels/_doc/"+process.Name+"?timeout=60s", scanSource, http.StatusCreated)
		if index := gjson.GetBytes(response.Body, "_index").Str; index != "new" {
			t.Errorf("%s wrote to the index %s, expected new", process.Name, index)
		}
	}
}

func TestSwapAndBlockAreUnacknowledgedWhileAShardCanIgnoreThem(t *testing.T) {
	t.Parallel()
	f := startAliasFixture(t, devcluster.Options{NodeCount: 6, ControllerFlags: unnoticedPartitionFlags}, 1)
	members, others := f.splitNodes("old")
	heal := f.network.BlockBothWays(members, slices.Concat(others, f.GetControllers()))
	changes := [][3]string{{http.MethodPost, "/_aliases", swapToNew}, {http.MethodPost, "/_aliases", swapToNew}, {http.MethodPut, "/old/_block/write"}}
	for _, change := range changes {
		f.requireNodeBody(others[0], change[0], change[1]+"?timeout=3s", change[2], `"acknowledged":false`)
	}
	f.requireNodeStatus(members[0], http.MethodPut, "/parcels/_doc/cut-off", scanSource, http.StatusCreated)

	heal()
	for _, change := range changes {
		f.requireNodeBody(others[0], change[0], change[1]+"?timeout=60s", change[2], `"acknowledged":true`)
	}
	f.requireNodeStatus(others[0], http.MethodGet, "/old/_doc/cut-off", "", http.StatusOK)
	f.requireNodeStatus(members[0], http.MethodGet, "/parcels/_doc/cut-off?timeout=60s", "", http.StatusNotFound)
}

// The paused node leads shards of the old index, and both paused processes have writes in flight.
func TestOldIndexIsFinalAfterASwapWithPausedProcesses(t *testing.T) {
	t.Parallel()
	f := startAliasFixture(t, devcluster.Options{NodeCount: 4, GatewayCount: 1}, 8)
	members, _ := f.splitNodes("old")
	paused, operator := processes{members[0], f.GetGateways()[0]}, members[1]
	// Each writer reports its first acknowledgement, and stops at the first one from the new index.
	var writers, started sync.WaitGroup
	for number := range 16 {
		client, reportStart := f.RequireClient(paused[number%2]), sync.OnceFunc(started.Done)
		started.Add(1)
		writers.Go(func() {
			defer reportStart()
			for i := 0; t.Context().Err() == nil; i++ {
				response, err := client.Send(t.Context(), http.MethodPut, fmt.Sprintf("/parcels/_doc/%d-%d", number, i), []byte(scanSource))
				if reportStart(); err == nil && response.StatusCode == http.StatusCreated && gjson.GetBytes(response.Body, "_index").Str == "new" {
					return
				}
			}
		})
	}
	started.Wait()
	for _, process := range paused {
		f.RequireNoError(process.Pause())
	}
	f.requireNodeBody(operator, http.MethodPost, "/_aliases?timeout=60s", swapToNew, `"acknowledged":true`)
	finalCount := f.requireNodeStatus(operator, http.MethodGet, "/old/_count?timeout=60s", "", http.StatusOK).Body
	for _, process := range paused {
		f.RequireNoError(process.Resume())
	}
	writers.Wait()
	f.RequireGreen()
	f.requireNodeBody(operator, http.MethodGet, "/old/_count?timeout=60s", "", string(finalCount))
}

func TestNewAliasIsUnacknowledgedUntilTheWitnessesKnowIt(t *testing.T) {
	t.Parallel()
	f := startAliasFixture(t, devcluster.Options{NodeCount: 4, ControllerFlags: unnoticedPartitionFlags}, 1)
	operator, others := f.GetNodes()[0], f.GetNodes()[1:]
	heal := f.network.BlockBothWays(others, append(processes{operator}, f.GetControllers()...))
	f.requireNodeBody(operator, http.MethodPut, "/old/_alias/history?timeout=3s", "", `"acknowledged":false`)
	heal()
	f.requireNodeBody(operator, http.MethodPut, "/old/_alias/history?timeout=60s", "", `"acknowledged":true`)
	for _, node := range others {
		f.requireNodeBody(node, http.MethodGet, "/hist*/_count?timeout=60s", "", `"count":4`)
	}
}
