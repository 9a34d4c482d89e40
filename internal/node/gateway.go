package node

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"syncset/internal/certificates"
	"syncset/internal/controller/client"
	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/metrics"
	"syncset/internal/service"
	"syncset/internal/transport"
)

// StartGateway starts a Node that has no data directory and no transport listener. It ignores the options
// for those. Its id is new, so it shares nothing with an earlier process.
func StartGateway(options Options) (*Node, error) {
	if err := options.validateCommon(); err != nil {
		return nil, err
	}
	// Its handshakes name no cluster, so `syncset recover-cluster` does not wait for it. Its session does.
	endpoint, err := transport.Listen(transport.Options{SourceIP: options.SourceIP, TLS: options.TLS, Logger: options.Logger})
	if err != nil {
		return nil, fmt.Errorf("--tls-dir: %w", err)
	}
	n, err := newNode(newEnvironment(context.Background(), &options), rand.Uint64()|protocol.GatewayIDFlag, endpoint, gatewayRole{options.Recorder, options.TLS})
	if err != nil {
		return nil, err
	}
	n.joinCluster(client.Options{}, nil, nil)
	return n, nil
}

// gatewayRole is the role of a process without storage.
type gatewayRole struct {
	recorder  *metrics.Recorder
	tlsConfig *tls.Config
}

// getCertificateExpiryTime returns Unix seconds, or zero if tlsConfig is nil.
func getCertificateExpiryTime(tlsConfig *tls.Config) int64 {
	if tlsConfig == nil {
		return 0
	}
	return certificates.GetExpiryTime(tlsConfig).Unix()
}

func (g gatewayRole) getHealth(bool) *protocol.NodeHealth {
	report, _ := json.Marshal(service.GatewayReport{ // It has only finite numbers.
		TimeMilliseconds: time.Since(processStartTime).Milliseconds(), Outcomes: g.recorder.GetOutcomes(), RecentP99Seconds: g.recorder.GetRecentP99().Seconds(),
		CertificateExpiryTime: getCertificateExpiryTime(g.tlsConfig),
	})
	return &protocol.NodeHealth{GatewayReport: report}
}

func (gatewayRole) answerStorageQuery(context.Context, nodeQuery) (nodeAnswer, error) {
	return nodeAnswer{}, errors.New("a gateway has no storage")
}

func (gatewayRole) beginIteration(time.Time, *dataplane.Inputs)           {}
func (gatewayRole) endIteration()                                         {}
func (gatewayRole) prepareForState(*cluster.State, bool) error            { return nil }
func (gatewayRole) handleAppliedState(*cluster.State, []protocol.ShardID) {}
func (gatewayRole) addToReport(*service.NodeReport)                       {}
func (gatewayRole) IsStateBlocked() bool                                  { return false }
func (gatewayRole) isLocalDiskFull() bool                                 { return false }
func (gatewayRole) isDiskHung() bool                                      { return false }
func (gatewayRole) countBackgroundJobs() int                              { return 0 }
func (gatewayRole) close() error                                          { return nil }
