package devcluster

import (
	"fmt"
	"net"
	"slices"
)

// addGateways prepares the processes of Options.GatewayCount. They keep no data, so the layout omits them.
func (c *Cluster) addGateways() error {
	for index := range c.options.GatewayCount {
		spec := Spec{Name: fmt.Sprint(RoleGateway, index), Role: RoleGateway, Index: index, ListenAddress: joinAddress(c.options.Host, 0)}
		if _, err := c.addProcess(spec); err != nil {
			return err
		}
	}
	return nil
}

// getHTTPPort returns zero for a controller. Nodes that AddNode starts follow the gateways.
func (o *Options) getHTTPPort(spec *Spec) int {
	switch {
	case spec.Role == RoleController:
		return 0
	case spec.Role == RoleGateway:
		return o.Port + o.NodeCount + spec.Index
	case spec.Index >= o.NodeCount:
		return o.Port + o.GatewayCount + spec.Index
	default:
		return o.Port + spec.Index
	}
}

func (c *Cluster) buildGatewayArguments(spec *Spec) []string {
	sourceIP, _, _ := net.SplitHostPort(spec.ListenAddress) // addProcess has listened on it.
	arguments := []string{"--controllers", c.joinControllerAddresses(), "--http-listen", spec.HTTPAddress, "--source-ip", sourceIP}
	return append(arguments, c.options.GatewayFlags...)
}

// GetGateways returns all gateways, running or not, by index.
func (c *Cluster) GetGateways() []*Process {
	return c.SelectProcesses(func(p *Process) bool { return p.Role == RoleGateway })
}

// GetLoadTargets returns the processes that a load should use: the gateways if there are any, otherwise
// nodes, or all active nodes if none is given.
func (c *Cluster) GetLoadTargets(nodes ...*Process) []*Process {
	if gateways := c.GetGateways(); len(gateways) > 0 {
		return gateways
	} else if len(nodes) == 0 {
		return c.GetActiveNodes()
	}
	return nodes
}

func (c *Cluster) listActiveGateways() []*Process {
	return slices.DeleteFunc(c.GetGateways(), func(p *Process) bool { return !p.IsActive() })
}
