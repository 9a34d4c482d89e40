package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"syncset/internal/tools/audit"
	"syncset/internal/tools/diskfault"
)

const stallingDiskScenario = "rack-and-stalling-disk"

// attachInjectors puts one node of each of two racks under a disk fault injector. The others run at their usual speed.
func (d *faultDriver) attachInjectors() (closeInjectors func(), err error) {
	nodes := d.getProcesses(roleNode)[1:3]
	for _, node := range nodes {
		if err == nil && slices.ContainsFunc(d.scenarios, func(s scenario) bool { return s.name == stallingDiskScenario }) {
			if node.injector, err = diskfault.New(node.DataDirectory); err == nil {
				node.commandPrefix = []string{d.binary, diskfault.WrapperCommand, node.injector.GetSocketName()}
			}
		}
	}
	return func() {
		for _, node := range nodes {
			if node.injector != nil {
				node.injector.Close()
			}
		}
	}, err
}

// findLogCopy returns the node of a log copy and that of its primary, or nothing after a timeout. A short rebuild can end between two polls.
func (d *faultDriver) findLogCopy(faulty []*process) (members []*process) {
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
	defer cancel()
	nodes := d.getProcesses(roleNode)
	reporter := slices.IndexFunc(nodes, func(p *process) bool { return !slices.Contains(faulty, p) })
	for len(members) < 2 && audit.SleepFor(ctx, 20*time.Millisecond) {
		var copies []struct {
			Index, Shard, Node, Prirep string
			LogCopy                    string `json:"log_copy"`
		}
		_ = d.client.GetJSON(reporter, "/_cat/shards/"+d.GetRegisterIndex()+"?format=json&h=index,shard,node,prirep,log_copy", &copies) // The next poll repeats it.
		for _, logCopy := range copies {
			for _, primary := range copies {
				if logCopy.LogCopy == "true" && primary.Shard == logCopy.Shard && primary.Prirep == "p" {
					members = slices.DeleteFunc(slices.Clone(nodes), func(p *process) bool { return p.Name != logCopy.Node && p.Name != primary.Node })
				}
			}
		}
	}
	if len(members) > 0 {
		d.recordFault("log_copy_observed", members)
	}
	return members
}

// failLogCopyMember kills or pauses a log copy's node, its primary's or both, while the shard depends on them.
func (d *faultDriver) failLogCopyMember(faulty []*process) error {
	members := d.findLogCopy(faulty)
	d.sleepLogUniformly()
	if choice := d.random.IntN(3); choice < len(members) {
		members = members[choice : choice+1]
	}
	err := d.injectFault([]string{faultKill, faultPause}[d.random.IntN(2)], members)
	d.sleepUpTo(2 * time.Second)
	return err
}

// checkServiceBeside requires that the other nodes write to and read from every shard while the faulty ones stay so.
func (d *faultDriver) checkServiceBeside(faulty []*process) error {
	if err := d.ProbeAllShards(d.getNodeIndices(faulty)...); err != nil {
		return fmt.Errorf("no service with two members of some shards unavailable: %w", err)
	}
	return nil
}

// runTwoNodeLoss fails two nodes that share shards. Those must serve again, or another member fails meanwhile.
// One of the two can return with an old disk.
func (d *faultDriver) runTwoNodeLoss() error {
	nodes := d.selectProcesses(roleNode, len(d.processes))
	first := nodes[0]
	targets := []*process{first, nodes[slices.IndexFunc(nodes, func(p *process) bool { return p.Rack != first.Rack })]}
	if err := errors.Join(first.saveImage(), d.waitUntilHealthy()); err != nil {
		return err
	}
	for _, target := range targets {
		if err := d.injectFault(d.selectOutageFault(), []*process{target}); err != nil {
			return err
		}
		d.sleepUpTo(time.Millisecond << d.random.IntN(11))
	}
	var err error
	if d.random.IntN(3) == 0 && d.isFinalized() {
		d.findLogCopy(targets)
		err = d.checkServiceBeside(targets)
	} else {
		err = d.failLogCopyMember(targets)
	}
	if d.random.IntN(2) == 0 {
		d.recordFault("old_disk_node", targets[:1])
		err = errors.Join(err, first.replaceDisk(true))
	}
	return errors.Join(err, d.removeFaults(), d.runFaultRounds(1, faultKill, faultPause))
}

// runRackAndStallingDisk fails a zone, and then stalls a disk that every shard with a copy on it needs. The first stall lasts until
// all shards serve. Stalls of 0.2 to 3 s follow, sometimes also in the third rack, while other members fail and the zone returns.
func (d *faultDriver) runRackAndStallingDisk() error {
	nodes := d.getProcesses(roleNode)
	zone, stalling := d.getZoneProcesses(nodes[0].Rack), nodes[1:3]
	if d.random.IntN(2) == 0 {
		slices.Reverse(stalling)
	}
	if err := d.injectFault(d.selectOutageFault(), zone); err != nil {
		return err
	}
	d.sleepUpTo(2 * time.Second)
	stallFault, faulty := diskfault.Fault{Effect: diskfault.Hang, IsAffected: diskfault.Operation.IsWriteOrSync}, append(zone, stalling[0])
	if d.random.IntN(2) == 0 && d.isFinalized() {
		d.recordFault("stalled_disk", stalling[:1])
		injection := stalling[0].injector.Inject(stallFault)
		d.findLogCopy(faulty)
		err := d.checkServiceBeside(faulty)
		if injection.End(); err != nil {
			return err
		}
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	stalling = stalling[:1+d.random.IntN(2)]
	d.recordFault("stalling_disk", stalling)
	for _, node := range stalling {
		random := rand.New(rand.NewPCG(d.random.Uint64(), 0))
		sleepRandomly := func() bool { return audit.SleepFor(ctx, time.Duration(200+random.IntN(2800))*time.Millisecond) }
		group.Go(func() {
			for isActive := true; isActive; isActive = sleepRandomly() {
				injection := node.injector.Inject(stallFault)
				sleepRandomly()
				injection.End()
			}
		})
	}
	d.sleepUpTo(3 * time.Second)
	return errors.Join(d.failLogCopyMember(faulty), d.removeFaults(), d.runFaultRounds(1, faultKill, faultPause))
}
