package scenario

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"syncset/internal/config"
	"syncset/internal/tools/devcluster"
)

const (
	sliceSnapshotPath = "/_snapshot/" + repositoryName + "/slice"
	// partitionsPerRetention is the number of partitions that close within one retention.
	partitionsPerRetention = 16
	// sliceRecoveryTimeout bounds the waits for work that is proportional to a node's data.
	sliceRecoveryTimeout = 20 * time.Minute
)

// The slice is an eighth of a cluster of 24 full nodes in three zones. See journal/slice-scenario.md.
func init() {
	definitions = append(definitions, &Definition{
		Name: "slice", Description: "Three full nodes carry depot traffic with TLS, gateways and a backup, while the leader's zone is silent for --duration",
		AdjustDefaults: func(o *Options) {
			o.Cluster = devcluster.Options{NodeCount: 3, RackCount: 3, ControllerCount: 6, GatewayCount: 3}
			o.ShardCount, o.CopySize, o.ConnectionCount = 375, 28*config.MiB, 4000
			o.Rate, o.rateUsage = 43_750, "writes per second, open-loop; two reads are added per seven writes"
			o.Baseline, o.Duration = 90*time.Second, 2*time.Minute
		},
		Prepare: prepareSlice, Execute: executeSlice,
	})
}

func prepareSlice(o *Options) (func() error, error) {
	// With a tenth of the default tables as its budget, a node cannot hold more of them in its own memory.
	o.Cluster.NodeFlags = slices.Concat([]string{"--log-segment-size=16MiB", "--memory-budget=1GiB"}, o.Cluster.NodeFlags, []string{o.getFillPartitionFlag()})
	o.Cluster.Client.Timeout = sliceRecoveryTimeout
	if err := o.addRepositoryPath(); err != nil {
		return nil, err
	}
	return nil, o.Cluster.EnableSecurity()
}

func executeSlice(ctx context.Context, s *Session) error {
	coldParcels, err := s.fillSlice(ctx)
	if err != nil {
		return err
	}
	stopEviction, err := s.startCacheEviction(ctx)
	if err != nil {
		return err
	}
	defer stopEviction()
	operator, err := s.GetOperator()
	if err != nil {
		return err
	}
	if err := registerRepository(ctx, operator.Client); err != nil {
		return err
	}
	// One partition of each shard closes during the load, and nothing expires before the retention is raised again.
	loadDuration := 2*s.Options.Baseline + s.Options.Duration
	if err := s.setRetention(ctx, partitionsPerRetention*max(time.Minute, loadDuration)); err != nil {
		return err
	}
	statusBefore, err := s.GetStatus(ctx)
	if err != nil {
		return err
	}
	traffic, err := s.startSliceTraffic(ctx, coldParcels, loadDuration)
	if err != nil {
		return err
	}
	defer s.startIOTimeline(ctx)()
	backupResult := make(chan error, 1)
	go func() { backupResult <- s.runSliceBackup(ctx, s.MainRun.GetStartTime().Add(s.Options.Baseline*9/10)) }()
	faultTime, returnTime, err := s.loseLeaderZone(ctx, s.MainRun.GetStartTime().Add(s.Options.Baseline))
	if err != nil {
		return err
	}
	if err := s.waitForSliceRecovery(ctx, returnTime); err != nil {
		return err
	}
	if err := traffic.recordFigures(faultTime, returnTime); err != nil {
		return err
	}
	if _, _, err := s.recordChanges(ctx, statusBefore, s.MainRun.GetStartTime()); err != nil {
		return err
	}
	if err := s.setRetention(ctx, 90*24*time.Hour); err != nil {
		return err
	}
	if err := s.recordPeakMemory(); err != nil {
		return err
	}
	return <-backupResult
}

func (s *Session) setRetention(ctx context.Context, retention time.Duration) error {
	operator, err := s.GetOperator()
	if err != nil {
		return err
	}
	settings := map[string]string{"index.retention": fmt.Sprintf("%ds", retention/time.Second)}
	return operator.Client.SendJSON(ctx, http.MethodPut, "/"+IndexName+"/_settings", settings, nil)
}

// loseLeaderZone pauses the nodes and controllers of the leader's rack at startTime, as a power cut closes no
// connection, and restarts them after Options.Duration.
func (s *Session) loseLeaderZone(ctx context.Context, startTime time.Time) (faultTime, returnTime time.Time, err error) {
	if err := SleepFor(ctx, time.Until(startTime)); err != nil {
		return faultTime, returnTime, err
	}
	leader, err := s.Cluster.FindLeader(ctx)
	if err != nil {
		return faultTime, returnTime, err
	}
	zone := s.Cluster.SelectProcesses(func(process *devcluster.Process) bool { return process.Rack == leader.Rack })
	faultTime = s.AddAnnotation("%s goes silent, with the leader", leader.Rack)
	for _, process := range zone {
		if err := process.Pause(); err != nil {
			return faultTime, returnTime, err
		}
	}
	if err := SleepFor(ctx, s.Options.Duration); err != nil {
		return faultTime, returnTime, err
	}
	devcluster.KillAll(zone...)
	return faultTime, s.AddAnnotation("%s returns", leader.Rack), devcluster.StartAll(zone...)
}

// waitForSliceRecovery waits until the cluster is green, which can be before or after the end of the load.
func (s *Session) waitForSliceRecovery(ctx context.Context, returnTime time.Time) error {
	gatewayClient, err := s.Cluster.GetClient(s.Cluster.GetLoadTargets()...)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, sliceRecoveryTimeout)
	defer cancel()
	if err := gatewayClient.WaitForGreen(ctx, s.Options.Cluster.NodeCount); err != nil {
		return err
	}
	s.RecordDuration("green_ms", time.Since(returnTime))
	return nil
}

// runSliceBackup takes a snapshot at startTime, and then deletes it, because the nodes share the repository's disk.
func (s *Session) runSliceBackup(ctx context.Context, startTime time.Time) error {
	gatewayClient, err := s.Cluster.GetClient(s.Cluster.GetLoadTargets()...)
	if err != nil {
		return err
	}
	if err := SleepFor(ctx, time.Until(startTime)); err != nil {
		return err
	}
	var response struct{ Snapshot struct{ State string } }
	if err := gatewayClient.SendJSON(ctx, http.MethodPut, sliceSnapshotPath+"?wait_for_completion=true", nil, &response); err != nil {
		return err
	} else if response.Snapshot.State != "SUCCESS" {
		return fmt.Errorf("the backup has the state %q, expected SUCCESS", response.Snapshot.State)
	}
	s.RecordDuration("backup_ms", time.Since(startTime))
	return gatewayClient.SendJSON(ctx, http.MethodDelete, sliceSnapshotPath, nil, nil)
}
