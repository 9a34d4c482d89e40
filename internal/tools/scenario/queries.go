package scenario

import (
	"context"
	"net/http"
	"slices"

	"syncset/internal/service"
	"syncset/internal/tools/devcluster"
)

// ShardLayout lists the nodes of a shard's started copies.
type ShardLayout struct {
	Primary  *devcluster.Process
	Replicas processes
}

// HasCopyOn reports whether one of nodes holds a copy.
func (l ShardLayout) HasCopyOn(nodes processes) bool {
	return slices.ContainsFunc(nodes, func(node *devcluster.Process) bool { return node == l.Primary || slices.Contains(l.Replicas, node) })
}

// ListShardLayouts returns the layout of each shard of IndexName, by shard number.
func (s *Session) ListShardLayouts(ctx context.Context) ([]ShardLayout, error) {
	operator, err := s.GetOperator()
	if err != nil {
		return nil, err
	}
	copies, err := operator.Client.ListShards(ctx)
	if err != nil {
		return nil, err
	}
	layouts := make([]ShardLayout, s.Options.ShardCount)
	for _, shardCopy := range copies {
		if shardCopy.Index != IndexName || !shardCopy.IsStarted() {
			continue
		}
		node, err := s.Cluster.FindProcess(shardCopy.Node)
		if err != nil {
			return nil, err
		}
		if layout := &layouts[shardCopy.Shard]; shardCopy.IsPrimary() {
			layout.Primary = node
		} else {
			layout.Replicas = append(layout.Replicas, node)
		}
	}
	return layouts, nil
}

// GetLocalReport returns one node's statistics without involving any other process.
func (s *Session) GetLocalReport(ctx context.Context, node *devcluster.Process) (service.NodeReport, error) {
	reports, err := s.queryReports(ctx, node, "?local=true")
	return reports[node.Name], err
}

// CountSnapshots returns the number of full copies that the running nodes have sent since they started.
func (s *Session) CountSnapshots(ctx context.Context) (count uint64, err error) {
	reports, err := s.GetNodeReports(ctx)
	for _, report := range reports {
		count += report.SnapshotsSent
	}
	return count, err
}

// GetNodeReports returns the statistics of the nodes that answer, by name.
func (s *Session) GetNodeReports(ctx context.Context) (map[string]service.NodeReport, error) {
	return s.queryReports(ctx, s.Cluster.GetActiveNodes()[0], "")
}

func (s *Session) queryReports(ctx context.Context, node *devcluster.Process, query string) (map[string]service.NodeReport, error) {
	nodeClient, err := s.Cluster.GetClient(node)
	if err != nil {
		return nil, err
	}
	var response struct{ Nodes map[string]service.NodeReport }
	err = nodeClient.SendJSON(ctx, http.MethodGet, "/_syncset/nodes"+query, nil, &response)
	return response.Nodes, err
}
