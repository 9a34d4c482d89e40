package scenario

import (
	"context"
	"maps"
	"slices"

	"syncset/internal/service"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
)

// ShardLayout lists the nodes of a shard's started copies.
type ShardLayout = devcluster.ShardLayout

// ListShardLayouts returns the layout of each shard of IndexName, by shard number.
func (s *Session) ListShardLayouts(ctx context.Context) ([]ShardLayout, error) {
	return s.Cluster.ListShardLayouts(ctx, IndexName, s.getOperatorNodes()...)
}

// GetLocalReport returns one node's statistics without involving any other process.
func (s *Session) GetLocalReport(ctx context.Context, node *devcluster.Process) (service.NodeReport, error) {
	reports, err := s.queryReports(ctx, node, true)
	return reports.Nodes[node.Name], err
}

// CountSnapshots returns the number of full copies that the running nodes have sent since they started.
func (s *Session) CountSnapshots(ctx context.Context) (uint64, error) {
	reports, err := s.GetNodeReports(ctx)
	return client.ProcessReports{Nodes: reports}.CountSnapshots(), err
}

// GetNodeReports returns the statistics of all active nodes, by name. One response omits the nodes that are late or count as down.
func (s *Session) GetNodeReports(ctx context.Context) (map[string]service.NodeReport, error) {
	reports := map[string]service.NodeReport{}
	err := WaitUntil(ctx, "the reports of all active nodes", statusPollInterval, func(ctx context.Context) (bool, error) {
		nodes := s.Cluster.GetActiveNodes()
		response, err := s.queryReports(ctx, nodes[0], false)
		maps.Copy(reports, response.Nodes)
		return !slices.ContainsFunc(nodes, func(node *devcluster.Process) bool {
			_, isReported := reports[node.Name]
			return !isReported
		}), err
	})
	return reports, err
}

func (s *Session) queryReports(ctx context.Context, node *devcluster.Process, isLocal bool) (client.ProcessReports, error) {
	nodeClient, err := s.Cluster.GetClient(node)
	if err != nil {
		return client.ProcessReports{}, err
	}
	return nodeClient.GetProcessReports(ctx, isLocal)
}
