package node

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"time"

	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/transport"
)

// StartGateway starts a Node that has no data directory and no transport listener. It ignores the options
// for those. Its id is new, so it shares nothing with an earlier process.
func StartGateway(options Options) (*Node, error) {
	if err := options.validateCommon(); err != nil {
		return nil, err
	}
	n, err := newNode(options, rand.Uint64()|protocol.GatewayIDFlag)
	if err != nil {
		return nil, err
	}
	if n.endpoint, err = transport.Listen(transport.Options{SourceIP: options.SourceIP, TLS: options.TLS, Logger: options.Logger}); err != nil {
		return nil, fmt.Errorf("--tls-dir: %w", err)
	}
	// A leader of the previous release would register the gateway as a node, and give it copies.
	n.endpoint.RequireLatestWireVersion()
	n.loop.plane = dataplane.NewPlane(n.GetNodeID(), options.getPlaneOptions(), n.loop, n.startMesh(), nil, nil)
	n.startSession("", nil)
	n.startLoop()
	return n, nil
}

func (n *Node) isGateway() bool {
	return protocol.IsGateway(n.GetNodeID())
}

func (n *Node) getGatewayHealth() *protocol.NodeHealth {
	recorder := n.options.Recorder
	report, _ := json.Marshal(service.GatewayReport{ // It has only finite numbers.
		TimeMilliseconds: time.Since(processStartTime).Milliseconds(), Outcomes: recorder.GetOutcomes(), RecentP99Seconds: recorder.GetRecentP99().Seconds(),
	})
	return &protocol.NodeHealth{GatewayReport: report}
}
