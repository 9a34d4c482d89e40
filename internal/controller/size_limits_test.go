package controller

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/hashicorp/raft"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestLargeAppendIsSplit(t *testing.T) {
	request, data := raft.AppendEntriesRequest{PrevLogEntry: 10, PrevLogTerm: 10}, make([]byte, maxAppendSize/2)
	for index := range uint64(6) {
		request.Entries = append(request.Entries, &raft.Log{Index: 11 + index, Term: 11 + index, Data: data})
	}
	var parts []string
	for _, part := range splitAppend(request) {
		parts = append(parts, fmt.Sprintf("%d:%d+%d", part.PrevLogTerm, part.PrevLogEntry, len(part.Entries)))
	}
	if actual, expected := strings.Join(parts, " "), "10:10+2 12:12+2 14:14+2"; actual != expected {
		t.Fatalf("parts are %s, expected %s", actual, expected)
	}
}

func TestConcurrentRequestsKeepMetadataLimit(t *testing.T) {
	const maxSettingCount = 3
	g := startGroup(t, 1)
	g.stopControllers(0)
	g.options[0].AddsMetadata = func(*cluster.State, *protocol.AdminRequest) bool { return true }
	g.options[0].CheckMetadataGrowth = func(state *cluster.State, _ *protocol.AdminRequest) error {
		if len(state.Settings) >= maxSettingCount {
			return errors.New("too many settings")
		}
		return nil
	}
	g.startControllers(0)
	node, ctx := g.startRegisteredNode(), newTimeoutContext(t, testTimeout)
	var group sync.WaitGroup
	for index := range 12 {
		group.Go(func() {
			if _, err := node.ExecuteAdmin(ctx, buildSettingRequest(fmt.Sprint("key", index), "value")); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	if count := len(g.controllers[0].stateMachine.getState().Settings); count != maxSettingCount {
		t.Fatalf("state has %d settings, expected %d", count, maxSettingCount)
	}
}
