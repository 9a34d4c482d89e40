package simulation

import (
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"syncset/internal/core/protocol"
)

var (
	tracesScenarios = flag.Bool("trace-scenarios", false, "write the trace of TestScenarios to standard output")
	ignoresOutput   = flag.Bool("ignore-output", false, "let TestScenarios continue after unexpected output, so that only a violation fails it")
)

// TestScenarios runs each script in testdata on a cluster whose only faults are the scripted ones, with
// production timeouts and with all of the simulator's checks. testdata/README.md lists the commands.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		if !strings.HasSuffix(path, ".txt") {
			return
		}
		s := &scenario{}
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			s.t, s.data, s.output = t, data, nil
			command := scenarioCommands[data.Cmd]
			if command == nil {
				data.Fatalf(t, "unknown command %q", data.Cmd)
			}
			if data.Cmd == "create-cluster" {
				s.createWorld()
			}
			s.writeTrace("COMMAND %s %v", data.Cmd, data.CmdArgs)
			if err := s.catchViolation(func() { command(s); s.checkOutcomesAreKnown() }); err != nil {
				data.Fatalf(t, "%v", err)
			}
			s.reportCompletedOperations()
			if *ignoresOutput {
				return data.Expected
			}
			return strings.Join(s.output, "\n")
		})
	})
}

// scenario is the state of one script.
type scenario struct {
	*world
	t      *testing.T
	data   *datadriven.TestData
	output []string

	pendingOperations []*operation
	holds             []*hold
	probeIDs          []protocol.RequestID
	// reportedEntryCount is the length of the consensus log at the latest count-entries.
	reportedEntryCount    int
	requiresKnownOutcomes bool
}

// hold keeps matching messages from their receivers.
type hold struct {
	kind     string
	from, to []*machine
	// maxCount limits the held messages. Later ones pass.
	maxCount int
	messages []*message
}

func (s *scenario) createWorld() {
	var trace io.Writer
	if *tracesScenarios {
		trace = os.Stdout
	}
	o := newDefaultOptions()
	o.nodeCount, o.controllerCount = s.getInteger("nodes", o.nodeCount), s.getInteger("controllers", o.controllerCount)
	o.shardCount, o.replicaCount, o.rackCount = s.getInteger("shards", o.shardCount), s.getInteger("replicas", o.replicaCount), o.nodeCount
	o.plane.Replication.TombstoneRetention = s.getDuration("tombstone-retention", o.plane.Replication.TombstoneRetention)
	o.plane.Forwarding.MaxBatchSize = s.getInteger("max-batch-size", o.plane.Forwarding.MaxBatchSize)
	o.maxLookupLength, o.reportsDiskStalls = s.getInteger("max-lookup-length", o.maxLookupLength), true
	o.plane.Replication.HistoryLength = s.getInteger("history-length", o.plane.Replication.HistoryLength)
	o.plane.Replication.HistoryAge = s.getDuration("history-age", o.plane.Replication.HistoryAge)
	o.plane.MaxLiveOperationCount = s.getInteger("max-live-operations", o.plane.MaxLiveOperationCount)
	o.plane.FlowControl.WindowSize = s.getInteger("window-size", o.plane.FlowControl.WindowSize)
	s.requiresKnownOutcomes = s.data.HasArg("known-outcomes")
	o.gatewayCount = s.getInteger("gateways", 0)
	o.maxRestoreDuration, o.retention = s.getDuration("restore-duration", 0), s.getDuration("retention", 0)
	o.startsUnfinalized = s.data.HasArg("unfinalized")
	s.world = newWorld(newScheduler(0, trace), o)
	s.intercept, s.snapshots = s.holdMessage, []shardSnapshot{buildScenarioSnapshot()}
}

// buildScenarioSnapshot has k0 with an age of 2 s, k1 without an age, and a tombstone of k2.
func buildScenarioSnapshot() (snapshot shardSnapshot) {
	snapshot.startTerm()
	snapshot.addWrite(protocol.Write{Key: keys[0], Source: buildSource(1)})
	snapshot.closePartition(2 * time.Second)
	snapshot.addWrite(protocol.Write{Key: keys[1], Source: buildSource(2)})
	snapshot.addWrite(protocol.Write{Key: keys[2], Action: protocol.ActionDelete})
	return snapshot
}

func (s *scenario) printLine(format string, arguments ...any) {
	s.output = append(s.output, fmt.Sprintf(format, arguments...))
}

func (s *scenario) checkOutcomesAreKnown() {
	if unknownCount := s.writeCounts[protocol.OutcomeUnknown]; s.requiresKnownOutcomes && unknownCount > 0 {
		reportViolation("P8", "%d writes have an unknown outcome, although their shard has recovered before their timeout", unknownCount)
	}
}

func (s *scenario) reportCompletedOperations() {
	s.pendingOperations = slices.DeleteFunc(s.pendingOperations, func(pending *operation) bool {
		if pending.isComplete {
			s.printLine("operation %d: %s", pending.number, describeResults(&pending.request))
		}
		return pending.isComplete
	})
}

func (s *scenario) getString(name, defaultValue string) string {
	s.data.MaybeScanArgs(s.t, name, &defaultValue)
	return defaultValue
}

func (s *scenario) getInteger(name string, defaultValue int) int {
	value, err := strconv.Atoi(s.getString(name, strconv.Itoa(defaultValue)))
	if err != nil {
		s.data.Fatalf(s.t, "argument %s: %v", name, err)
	}
	return value
}

func (s *scenario) getDuration(name string, defaultValue time.Duration) time.Duration {
	value, err := time.ParseDuration(s.getString(name, defaultValue.String()))
	if err != nil {
		s.data.Fatalf(s.t, "argument %s: %v", name, err)
	}
	return value
}

// findMachines resolves machine names and the groups "nodes" and "controllers".
func (s *scenario) findMachines(names []string) (found []*machine) {
	for _, name := range names {
		switch index := slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == name }); {
		case name == "nodes":
			found = append(found, s.machines[:len(s.nodes)]...)
		case name == "controllers":
			found = append(found, s.listControllerMachines()...)
		case index < 0:
			s.data.Fatalf(s.t, "unknown machine %q", name)
		default:
			found = append(found, s.machines[index])
		}
	}
	return found
}

// getMachines returns the machines in the named argument, or all of them if it is absent.
func (s *scenario) getMachines(name string) []*machine {
	if argument, exists := s.data.Arg(name); exists {
		return s.findMachines(argument.Vals)
	}
	return s.machines
}

// getOperands returns the machines that are named by arguments without a value.
func (s *scenario) getOperands() (operands []*machine) {
	for _, argument := range s.data.CmdArgs {
		if len(argument.Vals) == 0 {
			operands = append(operands, s.findMachines([]string{argument.Key})...)
		}
	}
	return operands
}

func getMessageKind(body any) string {
	switch m := body.(type) {
	case *protocol.NodeMessage:
		return describeIf(len(m.Changes) > 0, "change")
	case *protocol.ControllerMessage:
		return describeIf(len(m.Seals) > 0, "seal")
	case stateUpdate:
		return "state"
	case consensusMessage:
		return "consensus"
	default:
		kind, _, _ := strings.Cut(describeBody(body), " ")
		return kind
	}
}

// isConnectionProbe also covers a probe's reply. A hold of attempts lets both pass, so that it gets the request itself.
func (s *scenario) isConnectionProbe(body any) bool {
	if attempt, isAttempt := body.(*protocol.Attempt); isAttempt && attempt.Term == 0 {
		s.probeIDs = append(s.probeIDs, protocol.RequestID{Origin: attempt.Request.Origin, Number: attempt.Number})
		return true
	}
	reply, isReply := body.(*protocol.AttemptReply)
	return isReply && slices.Contains(s.probeIDs, protocol.RequestID{Origin: reply.Origin, Number: reply.Number})
}

func (s *scenario) holdMessage(m *message) bool {
	if s.isConnectionProbe(m.body) {
		return false
	}
	for _, h := range s.holds {
		if len(h.messages) < h.maxCount && slices.Contains(h.from, m.from) && slices.Contains(h.to, m.to) && getMessageKind(m.body) == h.kind {
			h.messages = append(h.messages, m)
			return true
		}
	}
	return false
}
