// Package admin performs the operator's commands over a node's HTTP API.
package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/httpapi/operations"
	"syncset/internal/timeutil"
	"syncset/internal/tools/client"
)

const pollInterval = 200 * time.Millisecond

// Operator sends the commands through Client.
type Operator struct {
	Client *client.Client
}

// GetStatus returns one node's view of the cluster.
func (o Operator) GetStatus(ctx context.Context) (*operations.Status, error) {
	status := &operations.Status{}
	return status, o.Client.SendJSON(ctx, http.MethodGet, "/_syncset/status", nil, status)
}

// SetDraining starts or cancels moving all copies off a node.
func (o Operator) SetDraining(ctx context.Context, name string, isDraining bool) error {
	method := http.MethodDelete
	if isDraining {
		method = http.MethodPut
	}
	return o.Client.SendJSON(ctx, method, "/_syncset/nodes/"+url.PathEscape(name)+"/drain", nil, nil)
}

// WaitUntilDrained calls onProgress with each new count of the node's remaining copies. It returns NodeStatus.IrreplaceableData.
func (o Operator) WaitUntilDrained(ctx context.Context, name string, onProgress func(copyCount int)) (irreplaceableData string, _ error) {
	lastCount := 0
	err := o.waitForStatus(ctx, func(status *operations.Status) (pending string, err error) {
		index := slices.IndexFunc(status.Nodes, func(node operations.NodeStatus) bool { return node.Name == name })
		if index < 0 || !status.Nodes[index].IsDraining {
			return "", fmt.Errorf("node %s is no longer draining", name)
		}
		count := status.Nodes[index].CountCopiesToDrain()
		if irreplaceableData = status.Nodes[index].IrreplaceableData; count == 0 {
			return "", nil
		}
		if count != lastCount {
			onProgress(count)
			lastCount = count
		}
		return fmt.Sprintf("node %s still has %d copies, and keeps draining", name, count), nil
	})
	return irreplaceableData, err
}

// RemoveNode deletes a drained or dead node from the cluster. A running node then exits. That node refuses its
// own removal, which changes nothing, so the request then goes to the next URL.
func (o Operator) RemoveNode(ctx context.Context, name string) (err error) {
	for range o.Client.GetEndpoints() {
		err = o.Client.SendJSON(ctx, http.MethodDelete, "/_syncset/nodes/"+url.PathEscape(name), nil, nil)
		if refusal, isRefusal := errors.AsType[*client.StatusError](err); !isRefusal || !strings.Contains(refusal.Reason, operations.OwnRemovalAdvice) {
			break
		}
		o.Client.LeaveEndpoint(o.Client.GetEndpointIndex())
	}
	return err
}

// AddController adds the running controller at address, and waits until it votes.
func (o Operator) AddController(ctx context.Context, address string) error {
	if err := o.Client.SendJSON(ctx, http.MethodPost, "/_syncset/controllers?address="+url.QueryEscape(address), nil, nil); err != nil {
		return err
	}
	return o.waitForStatus(ctx, func(status *operations.Status) (pending string, err error) {
		if slices.ContainsFunc(status.Controllers, func(controller operations.ControllerStatus) bool {
			return controller.Address == address && controller.IsVoter && (controller.Problem == "" || strings.HasPrefix(controller.Problem, wire.ProblemSlowDisk))
		}) {
			return "", nil
		}
		return fmt.Sprintf("the controller at %s was added, but does not vote yet", address), nil
	})
}

// RemoveController removes a controller from the Raft group.
func (o Operator) RemoveController(ctx context.Context, name string) error {
	return o.Client.SendJSON(ctx, http.MethodDelete, "/_syncset/controllers/"+url.PathEscape(name), nil, nil)
}

// FinalizeUpgrade raises the cluster version to the latest.
func (o Operator) FinalizeUpgrade(ctx context.Context) error {
	var response operations.FinalizationResponse
	err := o.Client.SendJSON(ctx, http.MethodPost, "/_syncset/finalize_upgrade?timeout=30s", nil, &response)
	if err == nil && response.ClusterVersion < cluster.LatestVersion {
		return fmt.Errorf("the cluster is not at version %d, because the node at --url runs the previous release; upgrade every process first", cluster.LatestVersion)
	}
	return err
}

// AcceptDataLoss makes the copy on node the primary of an unavailable shard. It may be empty only if allowsEmpty is set.
func (o Operator) AcceptDataLoss(ctx context.Context, index string, shard uint32, node string, allowsEmpty bool) error {
	path := fmt.Sprintf("/_syncset/shards/%s/%d/promote?accept_data_loss=true&node=%s", url.PathEscape(index), shard, url.QueryEscape(node))
	if allowsEmpty {
		path += "&allow_empty_primary=true"
	}
	return o.Client.SendJSON(ctx, http.MethodPost, path, nil, nil)
}

// DiscardKeptCopies lets the nodes delete the shard's copies from before AcceptDataLoss.
func (o Operator) DiscardKeptCopies(ctx context.Context, index string, shard uint32) error {
	return o.Client.SendJSON(ctx, http.MethodDelete, fmt.Sprintf("/_syncset/shards/%s/%d/kept_copies", url.PathEscape(index), shard), nil, nil)
}

// DiscardQuarantine deletes the quarantined entries of the shard with shardID or, if that is zero, of every shard with unproven ones.
func (o Operator) DiscardQuarantine(ctx context.Context, shardID uint64) error {
	path := "/_syncset/quarantine"
	if shardID != 0 {
		path += fmt.Sprintf("?shard_id=%d", shardID)
	}
	return o.Client.SendJSON(ctx, http.MethodDelete, path, nil, nil)
}

// waitForStatus polls until check returns an error or nothing pending. It skips failed requests, and
// the views of nodes that have no leader.
func (o Operator) waitForStatus(ctx context.Context, check func(*operations.Status) (pending string, err error)) error {
	reason := errors.New("the control plane has no leader")
	for {
		status, err := o.GetStatus(ctx)
		switch {
		case err == nil && status.Leader != "":
			pending, err := check(status)
			if pending == "" {
				return err
			}
			reason = errors.New(pending)
		case err != nil && ctx.Err() == nil:
			reason = err
		}
		if !timeutil.SleepFor(ctx, pollInterval) {
			return fmt.Errorf("stopped waiting: %w; `syncset status` says why", reason)
		}
	}
}
