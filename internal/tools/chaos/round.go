package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
	"syncset/internal/tools/devcluster"
)

const (
	anyShard          = -1
	maxFaultsPerRound = 3
	// The gaps between faults and their durations straddle the default failure timeout.
	maxFaultGap      = 900 * time.Millisecond
	maxFaultDuration = 2500 * time.Millisecond
	// Every longRoundPeriod-th round, on average, outlasts the rebuild delay and the log's retention.
	longRoundPeriod   = 8
	longFaultDuration = 6 * time.Second
	lookupTimeout     = 200 * time.Millisecond
	// Of additionalLoadPeriod rounds, one each has alias changes, a change of the secondary indexes, and large updates.
	additionalLoadPeriod = 6
)

// round is a group of overlapping faults that are undone together. It keeps within the fault model.
// Nodes, and separately controllers, get at most one old or lost disk until the cluster has
// converged. A lost disk is not combined with restarts of that role, since the protocol then
// rightly waits for an operator: too few members would remain to verify the restarted ones.
type round struct {
	*runner
	// targets are the processes that a fault of this round has chosen.
	targets       map[*devcluster.Process]bool
	diskEffects   map[devcluster.Role]diskEffect
	hasRestart    bool
	undoFunctions []func() error
}

func (r *runner) runRound(ctx context.Context) error {
	current := &round{runner: r, targets: map[*devcluster.Process]bool{}, diskEffects: map[devcluster.Role]diskEffect{}}
	injectAndUndo := func() error {
		err := current.injectFaults(ctx)
		r.reportEvent("undo all faults")
		return errors.Join(err, current.undoFaults(), r.cluster.TakeExitErrors())
	}
	r.roundCount++
	runBesideFaults := func(injectFaults func() error) error { return injectFaults() }
	switch r.roundCount % additionalLoadPeriod {
	case 2:
		runBesideFaults = r.recorder.RunAliasLoad
	case 3:
		// The faults of this round meet the build of a secondary index.
		if err := r.recorder.SetIndexedFields(1 + r.roundCount/additionalLoadPeriod); err != nil {
			return err
		}
	case 4:
		runBesideFaults = r.recorder.RunLargeUpdates
	}
	if err := runBesideFaults(injectAndUndo); err != nil || ctx.Err() != nil {
		return err
	}
	// Without convergence, the next round's faults interrupt this round's recovery.
	if r.isConverged = len(current.diskEffects) > 0 || r.random.IntN(2) == 0; r.isConverged {
		return r.waitForConvergence(context.WithoutCancel(ctx))
	}
	r.sleepUpTo(ctx, maxFaultGap)
	return nil
}

func (r *round) injectFaults(ctx context.Context) error {
	for range 1 + r.random.IntN(maxFaultsPerRound) {
		if err := r.injectRandomFault(ctx); err != nil {
			return err
		}
		r.sleepUpTo(ctx, maxFaultGap)
	}
	if r.random.IntN(longRoundPeriod) == 0 {
		timeutil.SleepFor(ctx, longFaultDuration)
	}
	r.sleepUpTo(ctx, maxFaultDuration)
	return nil
}

// injectRandomFault gives up if its first choices do not apply.
func (r *round) injectRandomFault(ctx context.Context) error {
	const maxAttemptCount = 10
	for range maxAttemptCount {
		chosen := r.weightedFaults[r.random.IntN(len(r.weightedFaults))]
		target, shard := r.chooseTarget(ctx)
		if !r.isAllowed(chosen, target) {
			continue
		}
		description, err := chosen.inject(r, target)
		if err != nil {
			return fmt.Errorf("%s %s: %w", chosen.name, target.Name, err)
		} else if description == "" {
			continue
		}
		r.targets[target], r.hasRestart = true, r.hasRestart || chosen.restartsProcess
		if chosen.disk != diskUnchanged {
			r.diskEffects[target.Role] = chosen.disk
		}
		r.result.FaultCount++
		r.result.FaultCounts[chosen.name]++
		if shard != anyShard {
			description += fmt.Sprintf(" (%s led shard %d)", target.Name, shard)
			shardCount := uint32(r.options.ShardCount)
			settings := &protocol.IndexSettings{ShardCount: shardCount, RoutingShardCount: document.GetDefaultRoutingShardCount(shardCount)}
			r.addHeal(r.recorder.AddShardLoad(target.Index, func(id string) bool { return int(document.GetShardNumber(settings, id)) == shard }))
		}
		r.reportEvent(chosen.name + " " + description)
		return nil
	}
	return nil
}

func (r *round) isUnaffected(process *devcluster.Process) bool {
	return process.IsActive() && !r.targets[process]
}

func (r *round) isAllowed(chosen fault, target *devcluster.Process) bool {
	previous := r.diskEffects[target.Role]
	switch {
	case !r.isUnaffected(target):
		return false
	case target.Role == devcluster.RoleGateway:
		return chosen.disk == diskUnchanged && !chosen.needsInjector
	case chosen.disk != diskUnchanged && previous != diskUnchanged:
		return false
	case chosen.disk == diskLost:
		return r.isConverged && !r.hasRestart
	default:
		return !chosen.restartsProcess || previous != diskLost
	}
}

// chooseTarget prefers primaries and the controller leader. For a primary it also returns the shard.
func (r *round) chooseTarget(ctx context.Context) (target *devcluster.Process, shard int) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	candidates := r.cluster.GetProcesses()
	target, shard = candidates[r.random.IntN(len(candidates))], r.random.IntN(r.options.ShardCount)
	switch percentile := r.random.IntN(100); {
	case percentile < 50:
		if primary, _, err := r.cluster.FindCopies(ctx, r.recorder.GetRegisterIndex(), shard); err == nil {
			return primary, shard
		}
	case percentile < 65:
		if leader, err := r.cluster.FindLeader(ctx); err == nil {
			return leader, anyShard
		}
	}
	return target, anyShard
}

func (r *round) addUndo(undo func() error) {
	r.undoFunctions = append(r.undoFunctions, undo)
}

// undoFaults undoes concurrently, because a stopping process may wait for a partition to heal.
func (r *round) undoFaults() error {
	undoErrors := make([]error, len(r.undoFunctions))
	var group sync.WaitGroup
	for index, undo := range r.undoFunctions {
		group.Go(func() { undoErrors[index] = undo() })
	}
	group.Wait()
	return errors.Join(undoErrors...)
}

func (r *runner) sleepUpTo(ctx context.Context, limit time.Duration) {
	timeutil.SleepFor(ctx, time.Duration(r.random.Int64N(int64(limit))))
}
