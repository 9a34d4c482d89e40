package dataplane

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"syncset/internal/core/access"
	"syncset/internal/core/document"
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
	return len(messages.Appends)+len(messages.AppendReplies)+len(messages.AttemptReplies)+len(messages.ChangeNotices)+len(messages.LineageChecks)+len(messages.LogFetches) == 0 &&
		!slices.ContainsFunc(messages.CatalogProbes, func(probe protocol.CatalogProbe) bool { return probe.IsReply })
}

// validateAttempts repeats the checks of a gateway's HTTP server, on which a primary depends. It
// precedes the event loop, which the JSON validation would delay.
func validateAttempts(attempts []protocol.Attempt) (err error) {
	for i := 0; err == nil && i < len(attempts); i++ {
		err = document.ValidateWrites(attempts[i].Writes)
	}
	return err
}

// refuseForbiddenAttempts sets the term of each attempt that grants does not allow to zero, which no primary has.
// The host then refuses it as it does any misdirected attempt, after its check for duplicates. A gateway that may only write
// needs probes too, so a probe loses only its key, and reveals no document.
func (p *Plane) refuseForbiddenAttempts(attempts []heldAttempt, grants access.Grants) {
	for i := range attempts {
		attempt := &attempts[i].attempt
		if attempt.Term == 0 || grants.AllowsAttempt(access.AllIndices, attempt) { // A connection probe has term zero.
			continue
		}
		index := p.findIndexName(attempt.Shard)
		if index != "" && grants.AllowsAttempt(index, attempt) {
			continue
		}
		if index != "" && grants != nil && attempt.Read.IsProbe() {
			attempt.Read = &protocol.Read{OmitsSource: true}
			continue
		}
		attempt.Term = 0
		// A frame has no grants if its relay had no state yet. The gateway retries.
		if index != "" && grants != nil {
			p.effects.ReportMalformedFrame(attempts[i].from, fmt.Errorf("a gateway's request to index %q exceeds its grants %q", index, grants.FormatTexts()))
		}
	}
}

// findIndexName returns "" for an unknown shard, and before the node has a state.
func (p *Plane) findIndexName(shard protocol.ShardID) string {
	if p.indexNames[shard] == "" && p.state != nil && p.state.GetShard(shard) != nil {
		if p.indexNames == nil {
			p.indexNames = map[protocol.ShardID]string{}
		}
		p.indexNames[shard] = p.state.FindIndexByShard(shard).GetName()
	}
	return p.indexNames[shard]
}

// buildFrameWithGrants passes on a gateway's FrameToRelay. Only the relay has seen the gateway's certificate.
func buildFrameWithGrants(frame *Frame) []byte {
	texts := strings.Join(frame.Grants.FormatTexts(), "\n")
	header := binary.LittleEndian.AppendUint32(BuildFrame(FrameRelayedWithGrants, frame.From, nil), uint32(len(texts)))
	return slices.Concat(header, []byte(texts), frame.Payload)
}

// extractGrants converts a FrameRelayedWithGrants to a FrameRelayed.
func extractGrants(frame Frame) (_ Frame, isValid bool) {
	var size uint32
	offset, err := binary.Decode(frame.Payload, binary.LittleEndian, &size)
	if err != nil || int(size) > len(frame.Payload)-offset {
		return frame, false
	}
	for text := range strings.SplitSeq(string(frame.Payload[offset:][:size]), "\n") {
		frame.Grants = append(frame.Grants, access.SplitGrant(text))
	}
	frame.Kind, frame.Payload = FrameRelayed, frame.Payload[offset:][size:]
	return frame, true
}

// ListStateSources implements stateexchange.Effects. A node may lack the shards that it is to hold, so its
// replication peers alone are not enough.
func (e *effects) ListStateSources() (peers, allNodes []protocol.NodeID) {
	peers = e.Copies.ListPeerNodes()
	slices.Sort(peers)
	return slices.Compact(peers), slices.Sorted(maps.Keys(e.state.Nodes))
}
