package node

import (
	"context"
	"errors"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/replication"
	"syncset/internal/engine"
	"syncset/internal/service"
)

const registrationWaitTimeout = time.Second

var errUnregistered = errors.New("the node has not registered with the controllers since its start")

func (s *storage) answerStorageQuery(ctx context.Context, query nodeQuery) (answer nodeAnswer, err error) {
	switch {
	case query.SavedStateVersion != 0:
		err = s.saveStateVersion(ctx, query.SavedStateVersion)
	case query.Repository != nil:
		if err = s.waitForRegistration(ctx); err == nil {
			answer.Repository = s.backup.HandleRequest(ctx, query.Repository)
		}
	case query.CheckedShardIDs != nil:
		answer.PrimaryReports = s.runServiceCheck(ctx, *query.CheckedShardIDs)
	case query.DiscardedShardIDs != nil:
		err = s.quarantine.discardShards(*query.DiscardedShardIDs, query.KeepsUnproven)
	case query.ErasesLog:
		err = errors.Join(s.log.EraseHistory(ctx), s.engine.WaitForDroppedCopies(ctx))
	case query.IsForceMerge:
		err = s.engine.WaitForForceMerge(ctx, query.Copy, query.SeqNo)
	default:
		answer.Checksum.Hash, answer.Checksum.DocumentCount, err = s.engine.WaitForChecksum(ctx, query.Copy, query.SeqNo)
	}
	return answer, err
}

// waitForRegistration returns errUnregistered if the node has no cluster state after registrationWaitTimeout. Peers
// count a restarted node as alive before it has one.
func (s *storage) waitForRegistration(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, registrationWaitTimeout)
	defer cancel()
	if !s.states.waitForState(ctx, func(*cluster.State) bool { return true }) {
		return errUnregistered
	}
	return nil
}

func (s *storage) addToReport(report *service.NodeReport) {
	report.DiskFreeBytes, report.IsDiskFull = s.health.diskFreeBytes.Load(), s.health.isDiskFull.Load()
	report.IsDiskHung = s.isDiskHung()
	report.IsStoppedForRecovery = queryPlane(s.inbox, func(plane *dataplane.Plane) bool { return s.states.GetState() != nil && !plane.Copies.IsServing() })
	report.Quarantine = s.quarantine.buildReport()
	report.SnapshotsSent, report.SnapshotBytes = s.recovery.GetStats()
	report.MalformedIndexedValueCount = s.engine.GetMalformedCount()
	tables := s.engine.GetTableStats()
	report.Tables = service.TableReport{
		Count: tables.TableCount, MaxOpenCount: tables.MaxOpenTableCount, NeededDescriptorLimit: tables.TableCount * engine.DescriptorsPerOpenTable,
		RoutingFilterBytes: tables.RoutingFilterSize, MaxRoutingFilterBytes: tables.MaxRoutingFilterSize, LoadedFilterBytes: tables.LoadedFilterSize,
		NeededMemoryBudget: int64(float64(s.options.MemoryBudget) * float64(tables.RoutingFilterSize) / float64(tables.MaxRoutingFilterSize)),
	}
	for _, status := range queryPlane(s.inbox, func(plane *dataplane.Plane) []replication.CopyStatus { return plane.Copies.ListCopies() }) {
		documentCount, sizeBytes := s.engine.GetCopyStats(status.Copy)
		indexableBytes, unindexedBytes := s.engine.GetUnindexedSize(status.Copy)
		var snapshotFailures []service.SnapshotFailure
		for _, failure := range status.SnapshotFailures {
			snapshotFailures = append(snapshotFailures, service.SnapshotFailure(failure))
		}
		report.Copies = append(report.Copies, service.CopyReport{
			Shard: status.Shard, Copy: status.Copy, IsPrimary: status.IsPrimary, IsDamaged: status.IsDamaged, HasDiverged: status.HasDiverged,
			IsInstalling: status.IsInstalling, LastTerm: status.Last.Term, LastSeqNo: status.Last.SeqNo, AppliedSeqNo: status.Applied.SeqNo,
			DocumentCount: documentCount, SizeBytes: sizeBytes, PendingRemovalSeconds: status.PendingRemovalAge.Seconds(),
			ResyncSeconds: status.ResyncDuration.Seconds(), SnapshotFailures: snapshotFailures, StalledRecoveryNodes: status.StalledRecoveryNodes,
			IndexableBytes: indexableBytes, UnindexedBytes: unindexedBytes,
		})
	}
}
