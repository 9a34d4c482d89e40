package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"
)

// faultDriver injects faults within the documented fault model, and adds them to the record.
type faultDriver struct {
	*recorder
	processes     []*process
	usePartitions bool
	isDrainOnly   bool
	random        *rand.Rand
	blockedLinks  []link
}

func (d *faultDriver) getProcesses(role string) []*process {
	return slices.DeleteFunc(slices.Clone(d.processes), func(p *process) bool { return p.Role != role })
}

func (d *faultDriver) getRackNodes(rack string) []*process {
	return slices.DeleteFunc(d.getProcesses(roleNode), func(p *process) bool { return p.Rack != rack })
}

func (d *faultDriver) selectProcesses(role string, count int) []*process {
	processes := d.getProcesses(role)
	d.random.Shuffle(len(processes), func(i, j int) { processes[i], processes[j] = processes[j], processes[i] })
	return processes[:count]
}

func (d *faultDriver) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(d.random.Int64N(int64(limit))))
}

func (d *faultDriver) recordFault(name string, targets []*process) *operation {
	var names []string
	for _, p := range targets {
		names = append(names, p.Name)
	}
	now := d.getTime()
	slog.Info("fault", "name", name, "targets", names, "record_time", now)
	fault := &operation{Kind: kindFault, documentKey: documentKey{ID: name}, Call: now, Return: now, Detail: fmt.Sprint(names)}
	d.addOperations(fault)
	return fault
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
		if err := p.checkRunning(); err != nil {
			failures, p.child = append(failures, err), nil
		}
		if p.sendSignal(syscall.SIGCONT); p.child == nil {
			failures = append(failures, p.startChild())
		}
	}
	return errors.Join(failures...)
}

func (d *faultDriver) getJSON(node int, path string, result any) error {
	status, content := d.client.sendRequest(node, http.MethodGet, path, "")
	if status != http.StatusOK {
		return fmt.Errorf("GET %s: status %d: %s", path, status, content)
	}
	return json.Unmarshal(content, result)
}

// waitUntilHealthy returns once every node reports that all copies and controllers have caught up and no copy is moving.
func (d *faultDriver) waitUntilHealthy() error {
	ctx, cancel := context.WithTimeout(context.Background(), d.options.settleTimeout)
	defer cancel()
	return retryUntilSuccess(ctx, func() error {
		for _, p := range d.processes {
			if err := p.checkRunning(); err != nil {
				cancel()
				return err
			}
		}
		for node := range d.client.urls {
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
			if err := d.getJSON(node, "/_syncset/status", &status); err != nil {
				return err
			}
			isHealthy := status.Health == "green" && status.Leader != "" && len(status.Controllers) == len(d.getProcesses(roleController))
			for _, problem := range status.Problems {
				isHealthy = isHealthy && strings.HasSuffix(problem.Description, " is drained.")
			}
			for _, controller := range status.Controllers {
				isHealthy = isHealthy && controller.IsVoter && controller.Problem == ""
			}
			for _, member := range status.Nodes {
				isHealthy = isHealthy && member.RecoveringCount == 0
			}
			if !isHealthy {
				return fmt.Errorf("the cluster is not healthy after --settle-timeout: %s, problems %s, controllers %+v", status.Health, status.Problems, status.Controllers)
			}
		}
		return nil
	})
}

// injectFaults runs all scenarios in random order, repeatedly, until ctx ends. Each starts on a healthy cluster.
func (d *faultDriver) injectFaults(ctx context.Context) error {
	scenarios := []func() error{
		d.runOverlappingFaults, d.runOverlappingFaults, d.runOverlappingFaults, d.runMajorityLoss,
		d.runMajorityLossDuringDrain, d.runFaultsDuringDrain,
		func() error { return d.runOldDisk(roleNode) }, func() error { return d.runOldDisk(roleController) },
		func() error { return d.runEmptyDisk(roleNode) }, func() error { return d.runEmptyDisk(roleController) },
	}
	if d.isDrainOnly {
		scenarios = []func() error{d.runMajorityLossDuringDrain}
	}
	for {
		for _, i := range d.random.Perm(len(scenarios)) {
			if !sleepFor(ctx, 500*time.Millisecond) {
				return nil
			}
			if err := errors.Join(scenarios[i](), d.removeFaults()); err != nil {
				return err
			}
			if err := d.waitUntilHealthy(); err != nil {
				return err
			}
		}
	}
}
