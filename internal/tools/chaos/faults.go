package chaos

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/diskfault"
)

type processes = []*devcluster.Process

// diskEffect says how a fault changes its target's data directory.
type diskEffect int

const (
	diskUnchanged diskEffect = iota
	diskRolledBack
	diskLost
)

// fault is one kind of fault. inject returns a description, or "" if the fault does not apply now.
type fault struct {
	name   string
	weight int
	// restartsProcess is set if the target comes back unverified.
	restartsProcess bool
	disk            diskEffect
	// needsInjector is set if inject uses runner.disks.
	needsInjector bool
	inject        func(r *round, target *devcluster.Process) (description string, err error)
}

var allFaults = []fault{
	{name: "kill", weight: 6, restartsProcess: true, inject: (*round).killProcess},
	{name: "kill-rack", weight: 1, restartsProcess: true, inject: (*round).killRack},
	{name: "kill-all", weight: 1, restartsProcess: true, inject: (*round).killAll},
	{name: "stop", weight: 1, restartsProcess: true, inject: (*round).stopProcess},
	{name: "pause", weight: 4, inject: (*round).pauseProcess},
	{name: "isolate", weight: 4, inject: (*round).isolateProcess},
	{name: "partition", weight: 2, inject: (*round).partitionCluster},
	{name: "one-way", weight: 3, inject: (*round).blockOneWay},
	{name: "control-plane", weight: 3, inject: (*round).blockControlPlane},
	{name: "delay", weight: 1, inject: (*round).delayProcess},
	{name: "slow-node", weight: 2, inject: (*round).slowDownNode},
	{name: "reset", weight: 2, inject: (*round).resetConnections},
	{name: "drain", weight: 2, inject: (*round).drainNode},
	{name: "temporary-index", weight: 1, inject: (*round).createTemporaryIndex},
	{name: "rollback", weight: 3, restartsProcess: true, disk: diskRolledBack, inject: (*round).rollBackDisk},
	{name: "wipe", weight: 3, disk: diskLost, inject: (*round).wipeDisk},
	{name: "corrupt", weight: 3, disk: diskLost, inject: (*round).corruptDisk},
	{name: "read-error", weight: 3, needsInjector: true, inject: injectInAnyPhase(buildDiskFault(diskfault.ReadError), (*round).mustSurviveResourceFault)},
	{name: "hung-disk", weight: 3, needsInjector: true, inject: injectInAnyPhase(buildDiskFault(diskfault.Hang), (*round).isUnaffected)},
	{name: "full-disk", weight: 3, needsInjector: true, inject: injectInAnyPhase(buildDiskFault(diskfault.Full), (*round).mustSurviveResourceFault)},
	{name: "descriptor-limit", weight: 3, needsInjector: true, inject: injectInAnyPhase((*round).limitDescriptors, (*round).mustSurviveResourceFault)},
	{name: "bad-disk-start", weight: 2, needsInjector: true, restartsProcess: true, inject: (*round).startOnBadDisk},
}

// GetFaultNames returns the valid elements of Options.Faults on this machine.
func GetFaultNames() (names []string) {
	for _, candidate := range allFaults {
		if !candidate.needsInjector || diskfault.CheckSupport() == nil {
			names = append(names, candidate.name)
		}
	}
	return names
}

func formatNames(group processes) string {
	var names []string
	for _, process := range group {
		names = append(names, process.Name)
	}
	return fmt.Sprint(names)
}

// killGroup kills processes until the end of the round, and saves some disks for later rollbacks.
func (r *round) killGroup(group processes) (string, error) {
	devcluster.KillAll(group...)
	r.addUndo(func() error { return devcluster.StartAll(group...) })
	if saved := group[r.random.IntN(len(group))]; saved.Role != devcluster.RoleGateway && (!hasImage(saved) || r.random.IntN(2) == 0) {
		return formatNames(group), saveImage(saved)
	}
	return formatNames(group), nil
}

func (r *round) killProcess(target *devcluster.Process) (string, error) {
	description, err := r.killGroup(processes{target})
	if err == nil && r.random.IntN(3) == 0 {
		return description + ", restarted at once", target.Start()
	}
	return description, err
}

func (r *round) killRack(target *devcluster.Process) (string, error) {
	return r.killRestartable(func(process *devcluster.Process) bool { return process.Rack == target.Rack })
}

func (r *round) killAll(target *devcluster.Process) (string, error) {
	includesOtherRole := r.random.IntN(2) == 0
	return r.killRestartable(func(process *devcluster.Process) bool { return includesOtherRole || process.Role == target.Role })
}

func (r *round) killRestartable(isSelected func(*devcluster.Process) bool) (string, error) {
	return r.killGroup(r.cluster.SelectProcesses(func(process *devcluster.Process) bool {
		return isSelected(process) && r.isUnaffected(process) && r.diskEffects[process.Role] != diskLost
	}))
}

func (r *round) stopProcess(target *devcluster.Process) (string, error) {
	stopped := make(chan error, 1)
	go func() { stopped <- target.Stop() }()
	r.addUndo(func() error { return errors.Join(<-stopped, devcluster.StartAll(target)) })
	return target.Name, nil
}

func (r *round) pauseProcess(target *devcluster.Process) (string, error) {
	r.addUndo(target.Resume)
	return target.Name, target.Pause()
}

func (r *round) addHeal(heal func()) {
	r.addUndo(func() error {
		heal()
		return nil
	})
}

func (r *round) isolateProcess(target *devcluster.Process) (string, error) {
	r.addHeal(r.network.BlockBothWays(processes{target}, r.cluster.GetProcesses()))
	return target.Name, nil
}

// partitionCluster separates target and a random subset from the rest.
func (r *round) partitionCluster(target *devcluster.Process) (string, error) {
	side := r.cluster.SelectProcesses(func(process *devcluster.Process) bool { return process == target || r.random.IntN(3) == 0 })
	r.addHeal(r.network.BlockBothWays(side, r.cluster.SelectProcesses(func(process *devcluster.Process) bool { return !slices.Contains(side, process) })))
	return formatNames(side) + " from the rest", nil
}

func (r *round) blockOneWay(target *devcluster.Process) (string, error) {
	nodes := slices.DeleteFunc(r.cluster.GetNodes(), func(node *devcluster.Process) bool { return node == target })
	peerChoices := []processes{r.cluster.GetProcesses(), nodes, r.cluster.GetControllers(), {nodes[r.random.IntN(len(nodes))]}}
	sources, destinations := processes{target}, peerChoices[r.random.IntN(len(peerChoices))]
	if r.random.IntN(2) == 0 {
		sources, destinations = destinations, sources
	}
	r.addHeal(r.network.BlockOneWay(sources, destinations))
	return formatNames(sources) + " to " + formatNames(destinations), nil
}

// blockControlPlane separates one process, or all nodes, from the controllers only.
func (r *round) blockControlPlane(target *devcluster.Process) (string, error) {
	group := processes{target}
	if r.random.IntN(4) == 0 {
		group = slices.Concat(r.cluster.GetNodes(), r.cluster.GetGateways())
	}
	r.addHeal(r.network.BlockBothWays(group, r.cluster.GetControllers()))
	return formatNames(group) + " from the controllers", nil
}

func (r *round) delayProcess(target *devcluster.Process) (string, error) {
	delay := time.Duration(5+r.random.IntN(400)) * time.Millisecond
	r.addHeal(r.network.AddDelay(processes{target}, r.cluster.GetProcesses(), delay))
	return fmt.Sprintf("%s by %s", target.Name, delay), nil
}

// slowDownNode delays a node by less than makes it fail, and waits until the leader can have declared it slow. The
// round's other faults then meet shards that lack its copies.
func (r *round) slowDownNode(target *devcluster.Process) (string, error) {
	const verdictDelay = 2500 * time.Millisecond
	if target.Role != devcluster.RoleNode {
		return "", nil
	}
	delay := time.Duration(40+r.random.IntN(80)) * time.Millisecond
	r.addHeal(r.network.AddDelay(processes{target}, r.cluster.GetNodes(), delay))
	time.Sleep(verdictDelay)
	return fmt.Sprintf("%s by %s", target.Name, delay), nil
}

func (r *round) resetConnections(target *devcluster.Process) (string, error) {
	r.network.ResetConnections(target)
	return target.Name, nil
}
