package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

const (
	pollInterval       = 25 * time.Millisecond
	pollAttemptTimeout = 2 * time.Second
)

// Health is the response of GET /_cluster/health.
type Health struct {
	Status    string `json:"status"`
	NodeCount int    `json:"number_of_data_nodes"`
	// HasLeader is false if the other fields come from the node's own probes, not from the committed state.
	HasLeader              bool `json:"discovered_cluster_manager"`
	ActiveShardCount       int  `json:"active_shards"`
	RelocatingShardCount   int  `json:"relocating_shards"`
	InitializingShardCount int  `json:"initializing_shards"`
	UnassignedShardCount   int  `json:"unassigned_shards"`
}

// GetHealth returns one node's view of the cluster's health.
func (c *Client) GetHealth(ctx context.Context) (Health, error) { return c.getIndexHealth(ctx, "") }

// getIndexHealth covers all indices if index is empty.
func (c *Client) getIndexHealth(ctx context.Context, index string) (Health, error) {
	var health Health
	err := c.SendJSON(ctx, http.MethodGet, strings.TrimSuffix("/_cluster/health/"+url.PathEscape(index), "/"), nil, &health)
	return health, err
}

// WaitForHealth polls until isSatisfied accepts the health or ctx ends. It retries every error
// except those of IsAccessError.
func (c *Client) WaitForHealth(ctx context.Context, isSatisfied func(Health) bool) error {
	return c.WaitForIndexHealth(ctx, "", isSatisfied)
}

// WaitForIndexHealth is WaitForHealth for one index.
func (c *Client) WaitForIndexHealth(ctx context.Context, index string, isSatisfied func(Health) bool) error {
	err := timeutil.RetryUntilSuccess(ctx, pollInterval, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, pollAttemptTimeout)
		defer cancel()
		health, err := c.getIndexHealth(ctx, index)
		if IsAccessError(err) {
			return timeutil.StopRetrying(err)
		} else if err == nil && !isSatisfied(health) {
			return fmt.Errorf("health is %+v", health)
		}
		return err
	})
	if err != nil && !IsAccessError(err) {
		return fmt.Errorf("wait for cluster health: %w", err)
	}
	return err
}

// WaitForGreen waits until the cluster is green with at least nodeCount live nodes.
func (c *Client) WaitForGreen(ctx context.Context, nodeCount int) error {
	return c.WaitForHealth(ctx, func(health Health) bool {
		return health.Status == "green" && health.NodeCount >= nodeCount
	})
}

// ShardCopy is one row of GET /_cat/shards.
type ShardCopy struct {
	Index string `json:"index"`
	Shard int    `json:"shard,string"`
	// Role is "p" or "r".
	Role  string `json:"prirep"`
	State string `json:"state"`
	Node  string `json:"node"`
}

// IsPrimary reports whether the copy is its shard's primary.
func (s ShardCopy) IsPrimary() bool { return s.Role == "p" }

// IsStarted reports whether the copy is in sync and on a live node.
func (s ShardCopy) IsStarted() bool { return s.State == "STARTED" }

// ListShards returns the copies of all indices.
func (c *Client) ListShards(ctx context.Context) ([]ShardCopy, error) {
	var copies []ShardCopy
	err := c.SendJSON(ctx, http.MethodGet, "/_cat/shards?format=json", nil, &copies)
	return copies, err
}

// GetLeaderName returns the name of the leading controller.
func (c *Client) GetLeaderName(ctx context.Context) (string, error) {
	var rows []struct {
		Node string `json:"node"`
	}
	if err := c.SendJSON(ctx, http.MethodGet, "/_cat/cluster_manager?format=json", nil, &rows); err != nil {
		return "", err
	}
	if len(rows) == 0 || rows[0].Node == "" || rows[0].Node == "-" {
		return "", errors.New("the node knows no control-plane leader")
	}
	return rows[0].Node, nil
}

// CreateIndex creates an index with the given shard and replica counts.
func (c *Client) CreateIndex(ctx context.Context, name string, shardCount, replicaCount int) error {
	settings := map[string]any{"number_of_shards": shardCount, "number_of_replicas": replicaCount}
	return c.SendJSON(ctx, http.MethodPut, "/"+url.PathEscape(name), map[string]any{"settings": settings}, nil)
}

// ProcessReports is the response of GET /_syncset/nodes.
type ProcessReports struct {
	// Nodes has the nodes that answered, by name.
	Nodes       map[string]service.NodeReport
	Controllers []*protocol.ControllerInfo
}

// GetProcessReports returns the statistics of all processes, or with isLocal only of the node that is asked.
func (c *Client) GetProcessReports(ctx context.Context, isLocal bool) (reports ProcessReports, err error) {
	path := "/_syncset/nodes"
	if isLocal {
		path += "?local=true"
	}
	err = c.SendJSON(ctx, http.MethodGet, path, nil, &reports)
	return reports, err
}

// CountSnapshots returns the number of full copies that the nodes have sent since they started.
func (r ProcessReports) CountSnapshots() (count uint64) {
	for _, report := range r.Nodes {
		count += report.SnapshotsSent
	}
	return count
}

// GetCPUSeconds returns the CPU time of each syncset process that reports one, by a name that is
// unique in the cluster. A process's counter starts at zero when it restarts.
func (c *Client) GetCPUSeconds(ctx context.Context) (map[string]float64, error) {
	report, err := c.GetProcessReports(ctx, false)
	if err != nil {
		return nil, err
	}
	seconds := make(map[string]float64)
	for name, node := range report.Nodes {
		seconds["node/"+name] = node.CPUSeconds
	}
	for index, controller := range report.Controllers {
		seconds[fmt.Sprintf("controller/%d/%s", index, controller.Name)] = controller.CpuSeconds
	}
	return seconds, nil
}

// Verification is the response of POST /_syncset/verify.
type Verification struct {
	ShardCount int `json:"shard_count"`
	CopyCount  int `json:"copy_count"`
	// UncomparedCount counts the copies that are out of sync, missing or in Errors.
	UncomparedCount int `json:"uncompared_copy_count"`
	// Differences has one element per shard whose copies differ.
	Differences []json.RawMessage `json:"differences"`
	// Errors has one element per shard or copy that could not be compared.
	Errors []json.RawMessage `json:"errors"`
}

// VerifyCopies compares all copies of every shard at a common checkpoint. It returns an error
// unless every in-sync copy was compared and none differs; the error lists each finding.
func (c *Client) VerifyCopies(ctx context.Context) (Verification, error) {
	var verification Verification
	if err := c.SendJSON(ctx, http.MethodPost, "/_syncset/verify", nil, &verification); err != nil {
		return verification, err
	}
	var findings []error
	for _, difference := range verification.Differences {
		findings = append(findings, fmt.Errorf("copies differ: %s", difference))
	}
	for _, failure := range verification.Errors {
		findings = append(findings, fmt.Errorf("not compared: %s", failure))
	}
	return verification, errors.Join(findings...)
}
