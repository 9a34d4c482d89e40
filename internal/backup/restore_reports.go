package backup

import (
	"context"
	"time"

	"syncset/internal/channels"
	"syncset/internal/core/protocol"
	"syncset/internal/timeutil"
)

const (
	// Each report makes nodes save the whole cluster state, so reports wait for this fraction of the restore's age.
	reportDelayDivisor = 20
	maxReportDelay     = 2 * time.Second
	// maxReportCount bounds the reports in one request.
	maxReportCount = 10_000
)

func newReportRequest(report *protocol.RestoreReport) *protocol.AdminRequest {
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_ReportRestore{ReportRestore: report}}
}

func (j restoreJob) buildCompletionReport(configVersion uint64) *protocol.RestoreReport {
	return &protocol.RestoreReport{ShardId: j.shardID, ConfigVersion: configVersion, Term: j.end.Term, SeqNo: j.end.SeqNo, HistoryNumber: j.end.historyNumber}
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
					reports = append(reports, job.buildCompletionReport(configVersion))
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
	if len(reports) > 0 {
		batch := &protocol.RestoreReports{Reports: reports[:min(len(reports), maxReportCount)]}
		_ = s.sendRequest(ctx, &protocol.AdminRequest{Operation: &protocol.AdminRequest_ReportRestores{ReportRestores: batch}})
	}
}
