package backup

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"syncset/internal/channels"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

const (
	// Each report makes nodes save the whole cluster state, so reports wait for this fraction of the restore's age.
	reportDelayDivisor = 20
	maxReportDelay     = 2 * time.Second
	// maxReportCount bounds the reports in one request.
	maxReportCount = 10_000
	// maxConcurrentReports bounds the single reports that a node sends at once before VersionOrderedSnapshots.
	maxConcurrentReports = 16
)

func newReportRequest(report *protocol.RestoreReport) *protocol.AdminRequest {
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_ReportRestore{ReportRestore: report}}
}

func (j restoreJob) buildCompletionReport(state *cluster.State, configVersion uint64) *protocol.RestoreReport {
	report := &protocol.RestoreReport{ShardId: j.shardID, ConfigVersion: configVersion}
	if state.HasVersion(cluster.VersionFeedProgress) {
		report.Term, report.SeqNo, report.HistoryNumber = j.end.Term, j.end.SeqNo, j.end.historyNumber
	}
	return report
}

// awaitRestoreEnd lets reportRestores end the shard's restore, if the copy is or becomes the primary before ctx ends.
func (j restoreJob) awaitRestoreEnd(ctx context.Context) {
	j.loadedCopies.Store(&j, nil)
	defer j.loadedCopies.Delete(&j)
	channels.SendSignal(j.copyLoaded)
	<-ctx.Done()
}

// reportRestores ends the restore of each shard whose primary is here, and has reached all members. One goroutine
// polls for all copies, of which a node can have thousands.
func (s *Service) reportRestores(ctx context.Context) {
	for startTime := time.Now(); timeutil.SleepFor(ctx, min(pollInterval+time.Since(startTime)/reportDelayDivisor, maxReportDelay)); {
		var reports []*protocol.RestoreReport
		state, hasLoadedCopy := s.Node.GetState(), false
		for key := range s.loadedCopies.Range {
			job := key.(*restoreJob)
			hasLoadedCopy = true
			if shard := state.GetShard(job.shardID); shard.GetIsRestoring() && shard.ResolveHandoff().GetPrimaryCopyId() == job.copyID {
				if configVersion := s.Node.GetCommittedConfigVersion(job.copyID); configVersion != 0 {
					reports = append(reports, job.buildCompletionReport(state, configVersion))
				}
			}
		}
		s.sendReports(ctx, reports)
		if !hasLoadedCopy {
			select {
			case <-s.copyLoaded:
				startTime = time.Now()
			case <-ctx.Done():
			}
		}
	}
}

// sendReports ignores errors, because the next pass of reportRestores repeats each report that was not applied.
func (s *Service) sendReports(ctx context.Context, reports []*protocol.RestoreReport) {
	if len(reports) > 0 && s.Node.GetState().HasVersion(cluster.VersionOrderedSnapshots) {
		batch := &protocol.RestoreReports{Reports: reports[:min(len(reports), maxReportCount)]}
		_ = s.sendRequest(ctx, &protocol.AdminRequest{Operation: &protocol.AdminRequest_ReportRestores{ReportRestores: batch}})
		return
	}
	var senders errgroup.Group
	senders.SetLimit(maxConcurrentReports)
	for _, report := range reports {
		senders.Go(func() error { return s.sendRequest(ctx, newReportRequest(report)) })
	}
	_ = senders.Wait()
}
