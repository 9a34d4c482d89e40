package replication

import (
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

func TestPeerNodesIncludeRecoveringCopies(t *testing.T) {
	f := newHostFixture()
	f.ApplyState(buildState(2, &protocol.Copy{Id: 2, NodeId: 2}), 1, nil, true)
	if nodes := f.ListPeerNodes(); !slices.Equal(nodes, []protocol.NodeID{2}) {
		t.Fatalf("peer nodes are %v, expected only node 2", nodes)
	}
}
