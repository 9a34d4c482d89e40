package dataplane

import (
	"errors"
	"maps"
	"slices"

	"syncset/internal/core/protocol"
	"syncset/internal/core/stateexchange"
)

var errForbiddenForGateway = errors.New("a gateway may send only requests")

// isAllowedForGateway refuses the frames with which a gateway could act as a node: as a relay, as the source
// of a cluster state, or as the answer to a query.
func (f *Frame) isAllowedForGateway() bool {
	switch f.Kind {
	case FrameMessages, FrameRequests, FramePing, FrameQuery:
		return true
	case FrameToRelay:
		return !protocol.IsGateway(f.Argument)
	case FramePong:
		return f.Argument == directPathPong
	case FrameProbe:
		route, isValid := parseProbeRoute(f.Payload)
		return isValid && route.Hops[0] != 0 && route.Hops[1] != 0 && route.Hops[2] == f.From
	case FrameState:
		return len(f.Payload) == 1 && stateexchange.Kind(f.Payload[0]) != stateexchange.KindState
	default:
		return false
	}
}

// hasOnlyRequests reports whether a gateway may send messages. Everything else speaks for a copy or a witness.
func hasOnlyRequests(messages *protocol.Frame) bool {
	return len(messages.Appends)+len(messages.AppendReplies)+len(messages.AttemptReplies)+len(messages.ChangeNotices) == 0 &&
		!slices.ContainsFunc(messages.CatalogProbes, func(probe protocol.CatalogProbe) bool { return probe.IsReply })
}

// ListStateSources implements stateexchange.Effects. A node may lack the shards that it is to hold, so its
// replication peers alone are not enough.
func (e *effects) ListStateSources() (peers, allNodes []protocol.NodeID) {
	peers = e.Host.ListPeerNodes()
	slices.Sort(peers)
	return slices.Compact(peers), slices.Sorted(maps.Keys(e.state.Nodes))
}
