package scenario

import (
	"context"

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
	reports, err := s.queryReports(ctx, s.Cluster.GetActiveNodes()[0], false)
	return reports.CountSnapshots(), err
}

// GetNodeReports returns the statistics of the nodes that answer, by name.
func (s *Session) GetNodeReports(ctx context.Context) (map[string]service.NodeReport, error) {
	reports, err := s.queryReports(ctx, s.Cluster.GetActiveNodes()[0], false)
	return reports.Nodes, err
}

func (s *Session) queryReports(ctx context.Context, node *devcluster.Process, isLocal bool) (client.ProcessReports, error) {
	nodeClient, err := s.Cluster.GetClient(node)
	if err != nil {
		return client.ProcessReports{}, err
	}
	return nodeClient.GetProcessReports(ctx, isLocal)
}
