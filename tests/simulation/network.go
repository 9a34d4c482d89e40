package simulation

import "time"

// maxLateDelay bounds the delay of a message that the network delivers late.
const maxLateDelay = 2 * time.Second

// machine is a network address that runs at most one process at a time.
type machine struct {
	name  string
	index int
	// process is nil while the machine is down.
	process *process
	// blockedTargets has bit i set while messages to the machine with index i are lost.
	blockedTargets uint32
	// extraDelay applies to messages to the machines in slowTargets, a mask like blockedTargets.
	slowTargets uint32
	extraDelay  time.Duration
	// startProcess and stopProcess let faults treat nodes and controllers alike. A silent stop resets
	// no connection.
	startProcess func()
	stopProcess  func(isSilent bool)
}

func (m *machine) canReach(target *machine) bool {
	return m.blockedTargets&(1<<target.index) == 0
}

// message is one datagram. deliver runs in the process that the target runs at arrival.
type message struct {
	from, to *machine
	body     any
	deliver  func()
}

// networkFaults holds the probabilities that apply to each message.
type networkFaults struct {
	lossRate, duplicationRate, lateRate float64
	// jitter is the maximum random addition to the latency. It reorders messages.
	jitter time.Duration
}

// network delivers messages between machines.
type network struct {
	*scheduler
	networkFaults
	machines []*machine
	latency  time.Duration
	// intercept, if set, returns true for a message that a scenario drops or holds.
	intercept func(*message) bool
}

func (n *network) addMachine(name string) *machine {
	added := &machine{name: name, index: len(n.machines)}
	n.machines = append(n.machines, added)
	return added
}

func (n *network) sendMessage(from, to *machine, body any, deliver func()) {
	m := &message{from, to, body, deliver}
	switch {
	case n.intercept != nil && n.intercept(m):
		n.traceMessage("intercepted", m)
	case !from.canReach(to) || n.drawBool(n.lossRate):
		n.traceMessage("lost", m)
	default:
		n.transmitMessage(m, n.drawBool(n.lateRate))
		if n.drawBool(n.duplicationRate) {
			n.transmitMessage(m, n.drawBool(0.5))
		}
	}
}

func (n *network) transmitMessage(m *message, isLate bool) {
	delay := n.latency
	if m.from.slowTargets&(1<<m.to.index) != 0 {
		delay += m.from.extraDelay
	}
	if isLate {
		delay += n.drawSkewedDuration(maxLateDelay)
	} else if n.jitter > 0 {
		delay += n.drawDuration(n.jitter)
	}
	n.scheduleEvent(delay, nil, func() {
		if m.to.process != nil {
			n.traceMessage("received", m)
			m.to.process.dispatchEvent(m.deliver)
		}
	})
}

func (n *network) traceMessage(verdict string, m *message) {
	if n.trace == nil {
		return
	}
	if description := describeBody(m.body); description != "" {
		n.writeTrace("%s->%s %s %s", m.from.name, m.to.name, verdict, description)
	}
}

func (n *network) healPartitions() {
	for _, m := range n.machines {
		m.blockedTargets, m.slowTargets = 0, 0
	}
}
