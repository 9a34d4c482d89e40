package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"time"

	"syncset/internal/config"
	"syncset/internal/core/document"
	"syncset/internal/core/flowcontrol"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
	"syncset/internal/metrics"
	"syncset/internal/node"
	"syncset/internal/resources"
	"syncset/internal/tools/bench"
)

// embeddedDriver calls gateways in its own process. It omits HTTP, which costs the generators' machines several
// times the CPU time of the nodes. It supports creates, versioned writes, gets and histories.
type embeddedDriver struct {
	gateways  []*node.Node
	indexName string
}

func (m *machine) startEmbeddedGateways() (gateways []*node.Node, err error) {
	// Without the variable, each gateway would adapt the process's GOMAXPROCS.
	if err := os.Setenv("GOMAXPROCS", strconv.Itoa(runtime.GOMAXPROCS(0))); err != nil {
		return nil, err
	}
	tlsConfig, err := (&config.Security{TLSDirectory: m.secretDirectory + "/gateway-tls"}).LoadTLS()
	for flowControl := flowcontrol.NewDefaultOptions(); err == nil && len(gateways) < m.embeddedGatewayCount; {
		var gateway *node.Node
		gateway, err = node.StartGateway(node.Options{
			Name: fmt.Sprint(formatMachineName(m.index), "-", len(gateways)), Controllers: m.listAddresses("", m.controllers, controllerPort), TLS: tlsConfig,
			MemoryBudget: resources.GetDefaultMemoryBudget(0), FailureTimeout: replication.NewDefaultOptions().FailureTimeout,
			MaxBatchInterval: flowControl.MaxBatchInterval, MaxQueueDelay: flowControl.TargetLatency, Recorder: metrics.NewRecorder(), Logger: slog.Default(),
		})
		gateways = append(gateways, gateway)
	}
	return gateways, err
}

func (d *embeddedDriver) GetEndpoints() (names []string) {
	for _, gateway := range d.gateways {
		names = append(names, gateway.GetLocalNode().Name)
	}
	return names
}

func (d *embeddedDriver) Probe(int, time.Time) error { return nil }
func (d *embeddedDriver) IsLinearizable() bool       { return true }

func (d *embeddedDriver) Connect(endpointIndex int, _ time.Time) (bench.Session, error) {
	gateway := d.gateways[endpointIndex]
	if state := gateway.GetState(); state != nil && state.Indices[d.indexName] != nil {
		return &embeddedSession{gateway: gateway, index: state.Indices[d.indexName]}, nil
	}
	return nil, fmt.Errorf("the state of gateway %d lacks index %q", endpointIndex, d.indexName)
}

// measureNodeCPU is a bench.CPUMeter.
func (d *embeddedDriver) measureNodeCPU(ctx context.Context) (map[string]float64, error) {
	secondsByName := map[string]float64{}
	for id, record := range d.gateways[0].GetState().Nodes {
		report, err := d.gateways[0].GetNodeReport(ctx, id)
		if err != nil {
			return nil, err
		}
		secondsByName[record.Name] = report.CPUSeconds
	}
	return secondsByName, nil
}

type embeddedSession struct {
	gateway *node.Node
	index   *protocol.Index
	parts   []protocol.Request
}

func (s *embeddedSession) Close() {}

func (s *embeddedSession) Execute(request *bench.Request, deadline time.Time) error {
	s.parts = s.parts[:0]
	for i := range request.Items {
		s.parts = append(s.parts, s.buildPart(request, &request.Items[i]))
	}
	defer clear(s.parts)
	if refusal := s.gateway.Execute(s.parts, time.Until(deadline)); refusal != nil {
		request.SetOutcomes(bench.OutcomeOverloaded, refusal.Error())
		return nil
	}
	for i := range s.parts {
		copyResult(request, &request.Items[i], &s.parts[i])
	}
	return nil
}

func (s *embeddedSession) buildPart(request *bench.Request, item *bench.Item) protocol.Request {
	key := protocol.NewKey(item.Routing, item.ID)
	part := protocol.Request{Shard: document.GetShardID(s.index, key.GetRouting())}
	switch action := request.GetItemAction(item); action {
	case bench.ActionGet:
		part.Read = &protocol.Read{Keys: []protocol.Key{key}}
	case bench.ActionHistory:
		part.Read = &protocol.Read{Kind: protocol.ReadSearch, Routing: key.GetRouting(), Limit: uint32(request.HitLimit)}
	default:
		write := protocol.Write{Action: protocol.ActionCreate, Key: key, Source: item.Source}
		if action == bench.ActionPutVersion {
			write.Action, write.Condition, write.Version = protocol.ActionIndex, protocol.ConditionExternal, item.Version
		}
		if len(item.Routing) > 0 {
			write.Flags = protocol.FlagHasRouting
		}
		part.Writes = []protocol.Write{write}
	}
	return part
}

func copyResult(request *bench.Request, item *bench.Item, part *protocol.Request) {
	item.ResultVersion, item.ResultSource = 0, nil
	if part.Read == nil {
		item.Outcome, item.ResultVersion = convertOutcome(part.WriteResults[0].Outcome), part.WriteResults[0].Version
		return
	}
	item.Outcome, request.Hits = convertOutcome(part.ReadResult.Outcome), request.Hits[:0]
	for _, found := range part.ReadResult.Documents {
		switch {
		case request.Action == bench.ActionHistory:
			request.Hits = append(request.Hits, bench.Hit{ID: request.CopyText(found.Key.GetID()), Source: found.Source})
		case found.IsLive:
			item.ResultVersion, item.ResultSource = found.Version, found.Source
		default:
			item.Outcome = bench.OutcomeNotFound
		}
	}
}

func convertOutcome(outcome protocol.Outcome) bench.Outcome {
	switch outcome {
	case protocol.OutcomeCreated, protocol.OutcomeUpdated, protocol.OutcomeOK:
		return bench.OutcomeOK
	case protocol.OutcomeConflict:
		return bench.OutcomeConflict
	case protocol.OutcomeOverloaded:
		return bench.OutcomeOverloaded
	case protocol.OutcomeUnavailable:
		return bench.OutcomeUnavailable
	case protocol.OutcomeUnknown:
		return bench.OutcomeUnknown
	default:
		return bench.OutcomeInvalid
	}
}
