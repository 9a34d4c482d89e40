package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"syncset/internal/tools/audit"
	"syncset/internal/tools/diskfault"
)

// faultDriver injects faults within the documented fault model, and adds them to the record.
type faultDriver struct {
	*audit.Recorder
	client        *audit.Client
	options       *loadOptions
	processes     []*process
	usePartitions bool
	scenarios     []scenario
	random        *rand.Rand
	blockedLinks  []link
	erasure       *erasure // nil until runForceMerge
	isUntimed     bool
	hasLoadEnded  bool
	// previousBinary is empty unless the run starts with an upgrade.
	binary, previousBinary string
}

func (d *faultDriver) getProcesses(role string) []*process {
	return slices.DeleteFunc(slices.Clone(d.processes), func(p *process) bool { return p.Role != role })
}

func (d *faultDriver) getRackNodes(rack string) []*process {
	return slices.DeleteFunc(d.getProcesses(roleNode), func(p *process) bool { return p.Rack != rack })
}

// getZoneProcesses returns the nodes and controllers of a rack.
func (d *faultDriver) getZoneProcesses(rack string) []*process {
	return slices.DeleteFunc(slices.Clone(d.processes), func(p *process) bool { return p.Rack != rack })
}

// getNodeIndices returns the index in the client's URLs of each node among processes.
func (d *faultDriver) getNodeIndices(processes []*process) (indices []int) {
	for node, p := range d.getProcesses(roleNode) {
		if slices.Contains(processes, p) {
			indices = append(indices, node)
		}
	}
	return indices
}

// isFinalized reports whether the cluster has the features of the current cluster version.
func (d *faultDriver) isFinalized() bool {
	return d.previousBinary == "" || d.HasFault(audit.FaultFinalizeUpgrade)
}

func (d *faultDriver) selectProcesses(role string, count int) []*process {
	processes := d.getProcesses(role)
	d.random.Shuffle(len(processes), func(i, j int) { processes[i], processes[j] = processes[j], processes[i] })
	return processes[:min(count, len(processes))]
}

func (d *faultDriver) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(d.random.Int64N(int64(limit))))
}

func (d *faultDriver) recordFault(name string, targets []*process) (markComplete func()) {
	var names []string
	for _, p := range targets {
		names = append(names, p.Name)
	}
	slog.Info("fault", "name", name, "targets", names, "record_time", d.GetTime())
	return d.RecordFault(name, fmt.Sprint(names))
}

func (d *faultDriver) startCluster() error {
	if d.usePartitions {
		for i, p := range d.processes {
			p.groupID = firstGroupID + uint32(i)
		}
	}
	if err := d.removeFaults(); err != nil {
		return err
	}
	return d.waitUntilHealthy()
}

// removeFaults unblocks all links, and resumes or restarts every process.
func (d *faultDriver) removeFaults() error {
	var failures []error
	if d.blockedLinks = nil; d.usePartitions {
		failures = append(failures, setBlockedLinks(d.processes, nil))
	}
	for _, p := range d.processes {
		if p.hasExited() {
			failures, p.child = append(failures, p.checkRunning()), nil
		}
		if p.sendSignal(syscall.SIGCONT); p.child == nil {
			failures = append(failures, p.startChild())
		}
	}
	return errors.Join(failures...)
}

// waitUntilHealthy returns once every node reports that all copies and controllers have caught up and no copy is moving.
// The clients keep creating indices, each of which briefly lacks a primary, so until the load ends the nodes may report that at different times.
func (d *faultDriver) waitUntilHealthy() error {
	ctx, cancel := context.WithTimeout(context.Background(), d.options.SettleTimeout)
	defer cancel()
	node := 0
	return audit.RetryUntilSuccess(ctx, func() error {
		for _, p := range d.processes {
			if err := p.checkRunning(); err != nil {
				cancel()
				return err
			}
		}
		if d.hasLoadEnded {
			node = 0
		}
		for ; node < len(d.client.URLs); node++ {
			if err := d.checkHealth(node); err != nil {
				return err
			}
		}
		return nil
	})
}

func (d *faultDriver) checkHealth(node int) error {
	var status struct {
		Health, Leader string
		Problems       []struct{ Description string }
		Controllers    []struct {
			IsVoter bool `json:"is_voter"`
			Problem string
		}
		Nodes []struct {
			RecoveringCount int `json:"recovering_count"`
		}
	}
	// The health in the status also counts recently failed requests, which every fault causes.
	var health struct{ Status string }
	if err := errors.Join(d.client.GetJSON(node, "/_syncset/status", &status), d.client.GetJSON(node, "/_cluster/health", &health)); err != nil {
		return err
	}
	isHealthy := health.Status == "green" && status.Leader != "" && len(status.Controllers) == len(d.getProcesses(roleController))
	isHealthy = isHealthy && (status.Health == "green" || len(status.Problems) > 0)
	for _, problem := range status.Problems {
		isHealthy = isHealthy && d.isProblemExpected(d.client.URLs[node], problem.Description)
	}
	for _, controller := range status.Controllers {
		isHealthy = isHealthy && controller.IsVoter && controller.Problem == ""
	}
	for _, member := range status.Nodes {
		isHealthy = isHealthy && member.RecoveringCount == 0
	}
	if !isHealthy {
		return fmt.Errorf("the cluster is not healthy after --settle-timeout: %s, problems %s, controllers %+v", health.Status, status.Problems, status.Controllers)
	}
	return nil
}

// isProblemExpected reports whether the load or a remaining fault explains a problem in the status from reporterURL.
func (d *faultDriver) isProblemExpected(reporterURL, description string) bool {
	return !d.hasLoadEnded && (strings.HasSuffix(description, " is drained.") || strings.Contains(description, "% of recent ")) ||
		slices.ContainsFunc(d.blockedLinks, func(blocked link) bool {
			return blocked.sender.URL == reporterURL && description == "Node "+blocked.receiver.Name+" does not answer the reporting node."
		})
}

// scenario is a sequence of faults that starts on a healthy cluster.
type scenario struct {
	name string
	run  func() error
}

// selectScenarios sets the scenarios to those with the given names, or to all if names is empty.
func (d *faultDriver) selectScenarios(names []string) error {
	all := []scenario{
		{"overlapping", d.runOverlappingFaults}, {"overlapping", d.runOverlappingFaults}, {"overlapping", d.runOverlappingFaults},
		{"majority-loss", d.runMajorityLoss}, {"drain-majority-loss", d.runMajorityLossDuringDrain}, {"drain", d.runFaultsDuringDrain},
		{"old-disk", func() error { return d.runOldDisk(roleNode) }}, {"old-disk", func() error { return d.runOldDisk(roleController) }},
		{"empty-disk", func() error { return d.runEmptyDisk(roleNode) }}, {"empty-disk", func() error { return d.runEmptyDisk(roleController) }},
		{"outage", d.runOutage}, {"overload", d.runOverload}, {"corruption", d.runCorruption},
		{"large-updates", d.runLargeUpdates}, {"replica-count", d.runReplicaCountChange}, {"controller-replacement", d.runControllerReplacement},
		{"backup", func() error { return d.RunBackup(d.getFaultSource()) }}, {"snapshot-series", d.runSnapshotSeries}, {"forcemerge", d.runForceMerge}, {"recover-cluster", d.runClusterRecovery},
		{"recover-cluster-during-creation", d.runClusterRecoveryDuringCreation},
		{"schedule", func() error { return d.RunScheduledBackup(d.getFaultSource()) }}, {"revocation", d.runRevocation}, {"slow-node", d.runSlowNode}, {"slow-node", d.runSlowNode},
		{"aliases", d.runAliasChanges}, {"indexed-fields", d.runIndexedFieldChange}, {"zone-outage", d.runZoneOutage}, {"two-nodes", d.runTwoNodeLoss},
	}
	if diskfault.CheckSupport() == nil {
		all = append(all, scenario{stallingDiskScenario, d.runRackAndStallingDisk})
	}
	if d.usePartitions {
		all = append(all, scenario{"bad-links", d.runBadLinks})
	} else {
		// prlimit needs a target with the caller's group id, and --partitions gives each process another one.
		all = append(all, scenario{"write-errors", d.runWriteErrors})
	}
	for _, name := range names {
		if !slices.ContainsFunc(all, func(s scenario) bool { return s.name == name }) {
			return fmt.Errorf("--scenarios: there is no scenario %q with --partitions=%t", name, d.usePartitions)
		}
	}
	d.scenarios = slices.DeleteFunc(all, func(s scenario) bool { return len(names) > 0 && !slices.Contains(names, s.name) })
	return nil
}

// injectFaults runs the scenarios in random order, repeatedly, until ctx ends. An upgrade comes first.
func (d *faultDriver) injectFaults(ctx context.Context) error {
	if d.previousBinary != "" {
		if err := d.runScenario(scenario{"upgrade", d.runUpgrade}); err != nil {
			return fmt.Errorf("upgrade: %w", err)
		}
	}
	for {
		for _, i := range d.random.Perm(len(d.scenarios)) {
			if !audit.SleepFor(ctx, 500*time.Millisecond) {
				return d.recordErasure()
			}
			if err := d.runScenario(d.scenarios[i]); err != nil {
				return fmt.Errorf("scenario %s: %w", d.scenarios[i].name, err)
			}
		}
	}
}

// runScenario runs s and then compares the copies, before a later rebuild can hide a difference. The comparison also
// makes nodes detect corrupt files, so the cluster can need a second recovery.
func (d *faultDriver) runScenario(s scenario) error {
	slog.Info("scenario", "name", s.name, "record_time", d.GetTime())
	if err := errors.Join(s.run(), d.removeFaults()); err != nil {
		return err
	}
	if err := d.waitUntilHealthy(); err != nil {
		return err
	}
	if err := d.CompareCopies(); err != nil {
		return err
	}
	return d.waitUntilHealthy()
}
