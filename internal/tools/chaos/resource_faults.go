package chaos

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"syncset/internal/timeutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/diskfault"
)

const (
	// phaseTimeout bounds the wait for a snapshot or for log trimming.
	phaseTimeout = 4 * time.Second
	// snapshotLinkDelay makes even a small snapshot last long enough to be observed.
	snapshotLinkDelay = 20 * time.Millisecond
	// maxStartFaultDelay approximates the duration of a process's start.
	maxStartFaultDelay = 150 * time.Millisecond
)

// resourceFault makes a resource of a process fail until the end of the round.
type resourceFault func(r *round, process *devcluster.Process) error

func buildDiskFault(effect diskfault.Effect) resourceFault {
	return func(r *round, process *devcluster.Process) error {
		injection := r.disks.Inject(process, diskfault.Fault{Effect: effect})
		r.addUndo(func() error {
			injection.End()
			r.affectedOperationCount.Add(int64(injection.CountAffectedOperations()))
			return nil
		})
		return nil
	}
}

func (r *round) limitDescriptors(process *devcluster.Process) error {
	undo, err := diskfault.LimitDescriptors(process.GetPID(), r.random.IntN(3))
	if err == nil {
		r.addUndo(undo)
	}
	return err
}

// mustSurviveResourceFault is false for a process that may still be starting, and may then rightly
// refuse to. startOnBadDisk covers that case.
func (r *round) mustSurviveResourceFault(process *devcluster.Process) bool {
	return r.isUnaffected(process) && r.startedPIDs[process.GetPID()]
}

// injectInAnyPhase returns a fault's inject function. It starts the resource fault at once, on one
// process or on all nodes, or when a node is trimming its log or transferring a snapshot. isEligible selects the processes that must survive it.
func injectInAnyPhase(start resourceFault, isEligible func(*round, *devcluster.Process) bool) func(*round, *devcluster.Process) (string, error) {
	return func(r *round, target *devcluster.Process) (string, error) {
		group, phase, resume := processes{target}, "", func() {}
		switch choice := r.random.IntN(8); {
		case !isEligible(r, target):
			return "", nil
		case target.Role != devcluster.RoleNode:
		case choice < 2:
			phase = "snapshot"
			if group = r.waitForSnapshot(target); group == nil {
				return "", nil
			}
		case choice < 4:
			phase = "log-trimming"
			if resume = r.suspendLogTrimming(target); resume == nil {
				return "", nil
			}
		case choice == 4:
			group = r.cluster.SelectProcesses(func(node *devcluster.Process) bool {
				return node.Role == devcluster.RoleNode && isEligible(r, node)
			})
		}
		defer resume()
		for _, process := range group {
			r.targets[process] = true
			if err := start(r, process); err != nil {
				return "", err
			}
		}
		if phase == "" {
			return formatNames(group), nil
		}
		r.result.PhaseCounts[phase]++
		return fmt.Sprintf("%s during %s", formatNames(group), phase), nil
	}
}

// suspendLogTrimming waits until node is about to delete or recycle a log segment, and blocks that call
// until resume is called. It returns nil after a timeout.
func (r *round) suspendLogTrimming(node *devcluster.Process) (resume func()) {
	isTrimming := func(operation diskfault.Operation) bool {
		isSegment, _ := filepath.Match("log/*.log", operation.Path)
		return isSegment && operation.Action == diskfault.ActionRemove
	}
	injection := r.disks.Inject(node, diskfault.Fault{Effect: diskfault.Hang, IsTrigger: isTrimming, IsAffected: isTrimming})
	select {
	case <-injection.GetStarted():
		return injection.End
	case <-time.After(phaseTimeout):
		injection.End()
		return nil
	}
}

// waitForSnapshot drains node until the end of the round, and returns the sender or the receiver of a
// new copy. It returns nil after a timeout.
func (r *round) waitForSnapshot(node *devcluster.Process) (participant processes) {
	defer r.network.AddDelay(r.cluster.GetNodes(), r.cluster.GetNodes(), snapshotLinkDelay)()
	activeClient, err := r.cluster.GetClient()
	if err != nil || r.putUntilUndo("/_syncset/nodes/"+node.Name+"/drain", "") != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), phaseTimeout)
	defer cancel()
	for selectsSender := r.random.IntN(2) == 0; timeutil.SleepFor(ctx, snapshotLinkDelay/4); {
		copies, _ := activeClient.ListShards(ctx) // Another fault can prevent an answer.
		for _, newCopy := range copies {
			index := slices.IndexFunc(copies, func(other client.ShardCopy) bool {
				return other.Index == newCopy.Index && other.Shard == newCopy.Shard && (selectsSender && other.IsPrimary() || !selectsSender && other == newCopy)
			})
			if newCopy.State != "INITIALIZING" || index < 0 {
				continue
			}
			if process, err := r.cluster.FindProcess(copies[index].Node); err == nil && r.mustSurviveResourceFault(process) {
				return processes{process}
			}
		}
	}
	return nil
}

// startOnBadDisk restarts a process while some of its reads fail, its disk is full or it has no free descriptor. The process may
// refuse to start, so it is restarted again afterwards, but it must not discard intact data.
func (r *round) startOnBadDisk(target *devcluster.Process) (string, error) {
	fault, description := diskfault.Fault{Effect: diskfault.Full}, "full"
	choice := r.random.IntN(5)
	if choice > 1 {
		remainingCount := r.random.IntN(40)
		fault, description = diskfault.Fault{Effect: diskfault.ReadError}, fmt.Sprint("with errors from read ", remainingCount)
		fault.IsTrigger = func(operation diskfault.Operation) bool {
			if operation.Action == diskfault.ActionRead {
				remainingCount--
			}
			return remainingCount < 0
		}
	}
	target.Kill()
	if err := target.TakeExitError(); err != nil {
		return "", err
	}
	lacksDescriptors, endFault := choice == 0, func() {}
	if !lacksDescriptors {
		endFault = r.disks.Inject(target, fault).End
	}
	r.addUndo(func() error {
		target.Kill()
		endFault()
		_ = target.TakeExitError() // A refusal to start is expected.
		return target.Start()
	})
	if err := target.Start(); err != nil || !lacksDescriptors {
		return target.Name + " " + description, err
	}
	time.Sleep(time.Duration(r.random.Int64N(int64(maxStartFaultDelay))))
	_, err := diskfault.LimitDescriptors(target.GetPID(), r.random.IntN(3)) // The limit ends with the process.
	return target.Name + " without free descriptors", err
}
