package backup

import (
	"context"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// clockNode is node 1. The nodes up to lastAgreeingID have its clock, and the others return response and err.
type clockNode struct {
	*fakeNode
	lastAgreeingID protocol.NodeID
	response       *service.RepositoryResponse
	err            error
}

func (clockNode) IsClockSkewed() bool { return false }

func (n clockNode) CallRepository(_ context.Context, id protocol.NodeID, _ *service.RepositoryRequest) (*service.RepositoryResponse, error) {
	if id <= n.lastAgreeingID {
		return &service.RepositoryResponse{WallClock: time.Now()}, nil
	}
	return n.response, n.err
}

func TestLocalClockIsConfirmedOnlyByAMajorityOfLiveNodes(t *testing.T) {
	records := &protocol.StateDelta{}
	for id := range uint64(20) {
		records.Nodes = append(records.Nodes, &protocol.Node{Id: 1 + id, IsAlive: true})
	}
	earlier := &service.RepositoryResponse{WallClock: time.Now().Add(-24 * time.Hour)}
	for name, test := range map[string]struct {
		node     clockNode
		expected bool
	}{
		"majority agrees":    {clockNode{lastAgreeingID: 11, response: earlier}, true},
		"lowest ids agree":   {clockNode{lastAgreeingID: 7, response: earlier}, false},
		"minority times out": {clockNode{lastAgreeingID: 11, err: context.DeadlineExceeded}, true},
		"all peers time out": {clockNode{lastAgreeingID: 1, err: context.DeadlineExceeded}, false},
		"peers refuse":       {clockNode{lastAgreeingID: 1, response: &service.RepositoryResponse{Failure: "unknown operation"}}, true},
	} {
		test.node.fakeNode = &fakeNode{state: cluster.BuildState(records)}
		now, isConfirmed := NewService(Options{Node: test.node}).readMajorityTime(t.Context(), nil)
		if isLocalConfirmed := isConfirmed && time.Since(now) < time.Hour; isLocalConfirmed != test.expected {
			t.Errorf("%s: now=%v and isConfirmed=%t, expected a confirmation of the local clock: %t", name, now, isConfirmed, test.expected)
		}
	}
}
