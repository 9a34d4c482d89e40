package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"syncset/internal/httpapi/operations"
	"syncset/internal/testutil"
	"syncset/internal/tools/client"
)

func TestDrainWaitsForCopiesThatAreStillArriving(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		node := operations.NodeStatus{Name: "node1", IsAlive: true, IsDraining: true}
		switch requestCount.Add(1) {
		case 1:
			node.RecoveringCount = 2
		case 2:
			node.CopyCount = 1
		}
		if err := json.NewEncoder(writer).Encode(operations.Status{Leader: "c1", Nodes: []operations.NodeStatus{node}}); err != nil {
			t.Error(err)
		}
	}))
	defer server.Close()
	httpClient, err := client.New(client.Options{URLs: []string{server.URL}})
	testutil.RequireNoError(t, err)
	var counts []int
	_, err = Operator{httpClient}.WaitUntilDrained(t.Context(), "node1", func(count int) { counts = append(counts, count) })
	testutil.RequireNoError(t, err)
	if !slices.Equal(counts, []int{2, 1}) {
		t.Fatalf("copy counts are %v, expected [2 1]", counts)
	}
}

func TestDrainCountsRecoveringCopiesOfDownNode(t *testing.T) {
	node := operations.NodeStatus{Name: "node1", IsDraining: true, RecoveringCount: 3}
	if count := node.CountCopiesToDrain(); count != 3 {
		t.Fatalf("count=%d, expected the 3 copies that have no replacement yet", count)
	}
}

func TestRemoveNodeTriesTheNextURL(t *testing.T) {
	var urls []string
	for _, status := range []int{http.StatusBadRequest, http.StatusOK} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, "send the request to another node", status)
		}))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	for urlCount, expectsSuccess := range map[int]bool{1: false, 2: true} {
		httpClient, err := client.New(client.Options{URLs: urls[:urlCount]})
		testutil.RequireNoError(t, err)
		if err := (Operator{httpClient}).RemoveNode(t.Context(), "node1"); (err == nil) != expectsSuccess {
			t.Errorf("urlCount=%d gives err=%v, expectsSuccess=%t", urlCount, err, expectsSuccess)
		}
	}
}

func TestRemoveNodeReturnsTheReasonOfAnotherRefusal(t *testing.T) {
	var urls []string
	for _, reason := range []string{"drain it before removing it", "send the request to another node"} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, reason, http.StatusBadRequest)
		}))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	for _, orderedURLs := range [][]string{urls, {urls[1], urls[0]}} {
		httpClient, err := client.New(client.Options{URLs: orderedURLs})
		testutil.RequireNoError(t, err)
		if err := (Operator{httpClient}).RemoveNode(t.Context(), "node1"); err == nil || !strings.Contains(err.Error(), "drain it") {
			t.Errorf("urls=%q give err=%v, expected the refusal of %s", orderedURLs, err, urls[0])
		}
	}
}
