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

// FindCopies returns the nodes of a shard's primary and started replicas, as an active node sees
// them. It fails if the shard has no started primary.
func (c *Cluster) FindCopies(ctx context.Context, index string, shard int) (primary *Process, replicas []*Process, err error) {
	activeClient, err := c.GetClient()
	if err != nil {
		return nil, nil, err
	}
	copies, err := activeClient.ListShards(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, shardCopy := range copies {
		if shardCopy.Index != index || shardCopy.Shard != shard || !shardCopy.IsStarted() {
			continue
		}
		node, err := c.FindProcess(shardCopy.Node)
		if err != nil {
			return nil, nil, err
		}
		if shardCopy.IsPrimary() {
			primary = node
		} else {
			replicas = append(replicas, node)
		}
	}
	if primary == nil {
		return nil, replicas, fmt.Errorf("shard %d of index %q has no started primary", shard, index)
	}
	return primary, replicas, nil
}

// TakeExitErrors returns and clears the errors of all processes that exited unexpectedly.
func (c *Cluster) TakeExitErrors() (err error) {
	for _, process := range c.GetProcesses() {
		err = errors.Join(err, process.TakeExitError())
	}
	return err
}
