package scenario

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"syncset/internal/config"
	"syncset/internal/httpapi/operations"
	"syncset/internal/tools/bench"
)

const (
	restoredIndexName = IndexName + "-restored"
	deletionCount     = 500
)

func init() {
	definitions = append(definitions, &Definition{
		Name: "background-work", Description: "Copies of --copy-size are rewritten, backed up, restored, deleted and rebuilt, in turn",
		AdjustDefaults: func(o *Options) {
			o.Cluster.NodeCount, o.Cluster.RackCount, o.Cluster.ControllerCount, o.Cluster.IsOversubscribed = 4, 4, 3, false
			o.ShardCount, o.Rate, o.ConnectionCount, o.CopySize, o.Baseline = 1, 8400, 1000, 2*config.GiB, 8*time.Second
			o.Cluster.Client.Timeout = time.Hour // Most phases are one request.
		},
		Prepare: func(o *Options) (func() error, error) {
			o.limitLogRetention()
			return nil, o.addRepositoryPath()
		},
		Execute: executeBackgroundWork,
	})
}

// backgroundPhase is one request, and the wait for its effect.
type backgroundPhase struct {
	name, method, path string
	body               map[string]any
	// waitForEnd is nil if the response marks the end.
	waitForEnd         func() error
	startTime, endTime time.Time
}

func (s *Session) listBackgroundPhases(ctx context.Context) []*backgroundPhase {
	waitForCopies := func(countPerShard int) func() error {
		return func() error {
			_, err := s.WaitForStatus(ctx, fmt.Sprintf("%d copies per shard", countPerShard), func(status *operations.Status) bool {
				return status.Health == "green" && countCopies(status) == countPerShard*status.Shards.Total
			})
			return err
		}
	}
	// No API reports the end of a deletion. This is its duration at the engine's lowest rate.
	deletionDuration := time.Duration(s.Options.ShardCount) * time.Duration(s.Options.CopySize/(256*config.MiB)) * time.Second
	return []*backgroundPhase{
		{name: "rewrite", method: http.MethodPost, path: "/" + IndexName + "/_forcemerge?flush=false"},
		{name: "snapshot", method: http.MethodPut, path: "/_snapshot/backups/first?wait_for_completion=true"},
		{
			name: "restore", method: http.MethodPost, path: "/_snapshot/backups/first/_restore?wait_for_completion=true",
			body:       map[string]any{"indices": IndexName, "rename_pattern": ".+", "rename_replacement": restoredIndexName},
			waitForEnd: waitForCopies(1 + ReplicaCount),
		},
		{name: "deletion", method: http.MethodDelete, path: "/" + restoredIndexName, waitForEnd: func() error { return SleepFor(ctx, deletionDuration) }},
		{
			name: "rebuild", method: http.MethodPut, path: "/" + IndexName + "/_settings",
			body:       map[string]any{"number_of_replicas": ReplicaCount + 1},
			waitForEnd: waitForCopies(2 + ReplicaCount),
		},
	}
}

func executeBackgroundWork(ctx context.Context, s *Session) error {
	operator, err := s.GetOperator()
	if err != nil {
		return err
	}
	if err := registerRepository(ctx, operator.Client); err != nil {
		return err
	}
	fmt.Fprintf(s.Options.Progress, "filling each copy to %s\n", s.Options.CopySize)
	keySpace, err := s.fillCopies(ctx)
	if err != nil {
		return err
	} else if err := s.waitForCompactions(ctx); err != nil {
		return err
	}
	// A force merge rewrites only the partitions that have a deleted or replaced document.
	deletions, err := keySpace.Start(ctx, bench.Load{
		Mix: bench.Mix{bench.OperationDelete: 1}, ConnectionCount: fillConnectionCount, Duration: UntilStopped, RequestLimit: deletionCount,
	})
	if err != nil {
		return err
	}
	deletions.Wait()
	if err := s.StartMainLoad(ctx, MainLoadOptions{}); err != nil {
		return err
	}
	phases := s.listBackgroundPhases(ctx)
	for _, phase := range phases {
		phase.startTime = s.AddAnnotation("%s starts", phase.name)
		var response struct {
			Shards struct {
				Failed   int
				Failures []map[string]any
			} `json:"_shards"`
			Snapshot struct {
				Shards   struct{ Failed int }
				Failures []map[string]any
			}
		}
		var body any
		if phase.body != nil {
			body = phase.body
		}
		if err := operator.Client.SendJSON(ctx, phase.method, phase.path, body, &response); err != nil {
			return err
		} else if failedCount := response.Shards.Failed + response.Snapshot.Shards.Failed; failedCount > 0 {
			if status, err := s.GetStatus(ctx); err == nil {
				s.printEvents(status.Events[max(0, len(status.Events)-maxPrintedEventCount):], phase.startTime)
			}
			return fmt.Errorf("the %s failed on %d shards: %v", phase.name, failedCount, slices.Concat(response.Shards.Failures, response.Snapshot.Failures))
		}
		if phase.waitForEnd != nil {
			if err := phase.waitForEnd(); err != nil {
				return err
			}
		}
		phase.endTime = s.AddAnnotation("%s ends", phase.name)
		if err := SleepFor(ctx, s.Options.Baseline); err != nil {
			return err
		}
	}
	s.StopLoads()
	s.recordBackgroundPhases(phases)
	snapshotCount, err := s.CountSnapshots(ctx)
	s.RecordMetric("snapshots", float64(snapshotCount))
	return err
}

// recordBackgroundPhases compares the writes' p99 in each phase with the median of the idle intervals before the phases.
// One interval has too few slow requests for a stable p99.
func (s *Session) recordBackgroundPhases(phases []*backgroundPhase) {
	getP99 := func(start, end time.Time) time.Duration {
		return s.SumBetween(start, end, bench.SeriesWrites).GetPercentile(99)
	}
	var idleP99s []time.Duration
	idleStart := s.MainRun.GetStartTime()
	for _, phase := range phases {
		idleP99s, idleStart = append(idleP99s, getP99(idleStart, phase.startTime)), phase.endTime.Add(time.Second)
	}
	slices.Sort(idleP99s)
	idleP99 := idleP99s[len(idleP99s)/2]
	s.RecordDuration("idle_p99_ms", idleP99)
	for _, phase := range phases {
		s.RecordDuration(phase.name+"_ms", phase.endTime.Sub(phase.startTime))
		s.RecordMetric(phase.name+"_p99_ratio", getP99(phase.startTime, phase.endTime.Add(time.Second)).Seconds()/idleP99.Seconds())
	}
}
