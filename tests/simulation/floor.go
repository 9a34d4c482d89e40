package simulation

import (
	"slices"
	"strings"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/core/rejoin"
)

const (
	// floorSeedInterval selects the seeds that also simulate a cluster in which several controllers have old disks at once.
	floorSeedInterval = 13
	floorFaultPeriod  = 10 * time.Second
	zoneCount         = 3
)

// groupFloor is a rejoin.Floor. Simulated controllers keep their names in a recovery, so recoveryCount identifies the group.
type groupFloor struct {
	position      protocol.Position
	recoveryCount int
}

// floorState has the floors that the nodes have saved, and the state of rollBackSeveralControllers.
type floorState struct {
	byNode map[*node]groupFloor
	// oldControllers got old disks together, when required was the highest floor of the nodes.
	oldControllers []*controller
	required       groupFloor
}

// drawFloorOptions spreads the controllers over three zones, and selects the faults that act on the control plane.
func drawFloorOptions(s *scheduler) options {
	o := drawOptions(s)
	o.controllerCount, o.rackCount = drawElement(s, 3, 5, 6, 6), zoneCount
	o.faultPeriod, o.faultInterval, o.shortFaultRate, o.controllerTriggerRate = floorFaultPeriod, time.Second, 0.5, 0
	o.faults = slices.DeleteFunc(slices.Clone(allFaults), func(f fault) bool { return !strings.Contains(f.name, "controller") })
	o.faults = append(o.faults, slices.Repeat([]fault{{"several old controller disks", (*world).rollBackSeveralControllers}}, 4)...)
	o.faults = append(o.faults, fault{"zone loss", (*world).crashZone})
	return o
}

func (w *world) decodeFloor(floor groupFloor) rejoin.Floor {
	if floor.recoveryCount != w.recoveryCount {
		return rejoin.Floor{Position: floor.position, MemberIDs: []string{"erased"}}
	}
	return rejoin.Floor{Position: floor.position, MemberIDs: w.controllerNames}
}

// buildFloor requires a leader that has applied an entry of its term.
func (c *controllerProcess) buildFloor() groupFloor {
	return groupFloor{protocol.Position{Term: c.disk.term, SeqNo: uint64(c.appliedCount)}, c.world.recoveryCount}
}

func (p *nodeProcess) recordFloor(floor groupFloor) {
	w := p.world
	if !p.isGateway() && w.decodeFloor(floor).Supersedes(w.decodeFloor(w.floors.byNode[p.node])) {
		w.floors.byNode[p.node] = floor
	}
}

func (c *controllerProcess) recordFloor(floor groupFloor) {
	if !c.recovery.RaiseFloor(c.world.decodeFloor(floor), c.getMembership().voters) {
		return
	}
	c.raiseTerm(c.recovery.GetTermFloor())
	if c.recovery.IsBelowFloor(c.disk.getLastPosition()) {
		c.stepDown()
	}
}

// hasSeveralOldControllers reports whether a controller has not caught up since rollBackSeveralControllers.
func (w *world) hasSeveralOldControllers() bool {
	if w.floors.required.recoveryCount != w.recoveryCount || !slices.ContainsFunc(w.floors.oldControllers, func(c *controller) bool {
		return !c.isCaughtUp() || c.disk.getLastPosition().Compare(w.floors.required.position) < 0
	}) {
		w.floors.oldControllers = nil
	}
	return w.floors.oldControllers != nil
}

func (c *controller) isCaughtUp() bool {
	return c.running != nil && c.running.recovery.IsCaughtUp()
}

// reportFloorAtStart provides the floor's precondition: a node reaches a controller with an old disk before it votes.
func (c *controllerProcess) reportFloorAtStart() {
	if w := c.world; w.hasSeveralOldControllers() && slices.Contains(w.floors.oldControllers, c.controller) {
		c.recordFloor(w.floors.required)
	}
}

// rollBackSeveralControllers gives old disks to between two controllers and all but one holder of the floor's entry,
// and often isolates that holder. The floor protects only what a node has seen, so the fault needs a moment at which
// no controller has a later entry or term.
func (w *world) rollBackSeveralControllers(*node) {
	var floor groupFloor
	for _, n := range w.nodes {
		if saved := w.floors.byNode[n]; saved.position.Compare(floor.position) > 0 {
			floor = saved
		}
	}
	isAhead := func(c *controller) bool {
		return c.disk.term > floor.position.Term || c.disk.getLastPosition().Compare(floor.position) > 0
	}
	if w.hasSeveralOldControllers() || w.oldController != nil && !w.oldController.isCaughtUp() || slices.ContainsFunc(w.controllers, isAhead) {
		return
	}
	others := slices.Clone(w.controllers)
	w.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	holderIndex := slices.IndexFunc(others, func(c *controller) bool { return c.disk.getLastPosition() == floor.position })
	if holderIndex < 0 {
		return
	}
	if w.drawBool(0.7) {
		w.partitionSides([]*machine{others[holderIndex].machine}, w.listControllerMachines(), maxFaultDuration)
	}
	others = slices.Delete(others, holderIndex, holderIndex+1)
	w.floors.required, w.floors.oldControllers = floor, others[:max(2, len(others)-drawElement(w.scheduler, 0, 0, 1, 2, 3))]
	w.countEvent("several controllers rolled back")
	for _, c := range w.floors.oldControllers {
		w.writeTrace("%s gets an old disk", c.name)
		w.restartMachine(c.machine, func() { c.disk = c.image })
	}
}

// crashZone restarts the nodes and controllers of one zone.
func (w *world) crashZone(*node) {
	zone := w.random.IntN(zoneCount)
	w.countEvent("zone lost")
	for _, machines := range [][]*machine{w.machines[:len(w.nodes)], w.listControllerMachines()} {
		for index := zone; index < len(machines); index += zoneCount {
			w.restartMachine(machines[index], nil)
		}
	}
}
