package devcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"syncset/internal/tools/client"
)

// SelectProcesses returns the processes that isSelected accepts, in the order of their creation.
func (c *Cluster) SelectProcesses(isSelected func(*Process) bool) []*Process {
	return slices.DeleteFunc(c.GetProcesses(), func(p *Process) bool { return !isSelected(p) })
}

// GetProcesses returns all nodes and controllers, running or not.
func (c *Cluster) GetProcesses() []*Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.processes)
}

// GetNodes returns all nodes, running or not, by index.
func (c *Cluster) GetNodes() []*Process {
	return c.SelectProcesses(func(p *Process) bool { return p.Role == RoleNode })
}

// GetActiveNodes returns the nodes that are running and not paused.
func (c *Cluster) GetActiveNodes() []*Process {
	return c.SelectProcesses(func(p *Process) bool { return p.Role == RoleNode && p.IsActive() })
}

// GetRackNodes returns the nodes of one rack, such as "rack0".
func (c *Cluster) GetRackNodes(rack string) []*Process {
	return c.SelectProcesses(func(p *Process) bool { return p.Role == RoleNode && p.Rack == rack })
}

// GetControllers returns all controllers, running or not, by index.
func (c *Cluster) GetControllers() []*Process {
	return c.SelectProcesses(func(p *Process) bool { return p.Role == RoleController })
}

// FindProcess returns the process with a name such as "node0" or "controller2".
func (c *Cluster) FindProcess(name string) (*Process, error) {
	matches := c.SelectProcesses(func(p *Process) bool { return p.Name == name })
	if len(matches) == 0 {
		return nil, fmt.Errorf("the cluster has no process named %q", name)
	}
	return matches[0], nil
}

// GetClientOptions returns the options to reach the given nodes, or all active nodes if none is given.
func (c *Cluster) GetClientOptions(nodes ...*Process) client.Options {
	if len(nodes) == 0 {
		nodes = c.GetActiveNodes()
	}
	options := c.options.Client
	options.URLs = nil
	for _, node := range nodes {
		options.URLs = append(options.URLs, node.URL)
	}
	return options
}

// GetClient returns a client of the given nodes, or of all active nodes if none is given. The
// cluster closes it.
func (c *Cluster) GetClient(nodes ...*Process) (*client.Client, error) {
	options := c.GetClientOptions(nodes...)
	options.ReturnsFirstResponse = true
	key := strings.Join(options.URLs, ",")
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.clients[key] == nil {
		created, err := client.New(options)
		if err != nil {
			return nil, err
		}
		c.clients[key] = created
	}
	return c.clients[key], nil
}

// FindLeader returns the leading controller, as an active node sees it.
func (c *Cluster) FindLeader(ctx context.Context) (*Process, error) {
	activeClient, err := c.GetClient()
	if err != nil {
		return nil, err
	}
	name, err := activeClient.GetLeaderName(ctx)
	if err != nil {
		return nil, err
	}
	return c.FindProcess(name)
}

// ShardLayout lists the nodes of a shard's started copies.
type ShardLayout struct {
	Primary  *Process
	Replicas []*Process
}

// HasCopyOn reports whether one of nodes holds a copy.
func (l ShardLayout) HasCopyOn(nodes []*Process) bool {
	return slices.ContainsFunc(nodes, func(node *Process) bool { return node == l.Primary || slices.Contains(l.Replicas, node) })
}

// ListShardLayouts returns the layout of each shard of index by number, as one of nodes, or of all
// active nodes, sees it.
func (c *Cluster) ListShardLayouts(ctx context.Context, index string, nodes ...*Process) (layouts []ShardLayout, err error) {
	nodeClient, err := c.GetClient(nodes...)
	if err != nil {
		return nil, err
	}
	copies, err := nodeClient.ListShards(ctx)
	for _, shardCopy := range copies {
		for shardCopy.Index == index && len(layouts) <= shardCopy.Shard {
			layouts = append(layouts, ShardLayout{})
		}
		if shardCopy.Index != index || !shardCopy.IsStarted() {
			continue
		}
		node, err := c.FindProcess(shardCopy.Node)
		if err != nil {
			return nil, err
		}
		if layout := &layouts[shardCopy.Shard]; shardCopy.IsPrimary() {
			layout.Primary = node
		} else {
			layout.Replicas = append(layout.Replicas, node)
		}
	}
	return layouts, err
}

// FindCopies is ListShardLayouts for one shard. It fails if the shard has no started primary.
func (c *Cluster) FindCopies(ctx context.Context, index string, shard int) (primary *Process, replicas []*Process, err error) {
	layouts, err := c.ListShardLayouts(ctx, index)
	if err != nil {
		return nil, nil, err
	} else if shard >= len(layouts) || layouts[shard].Primary == nil {
		return nil, nil, fmt.Errorf("shard %d of index %q has no started primary", shard, index)
	}
	return layouts[shard].Primary, layouts[shard].Replicas, nil
}

// TakeExitErrors returns and clears the errors of all processes that exited unexpectedly.
func (c *Cluster) TakeExitErrors() (err error) {
	for _, process := range c.GetProcesses() {
		err = errors.Join(err, process.TakeExitError())
	}
	return err
}
