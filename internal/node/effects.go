package node

import (
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/core/replication"
)

// The event loop implements dataplane.Driver and dataplane.Storage.

func (l *eventLoop) SendToController(message *protocol.NodeMessage) {
	l.node.control.Send(message)
}

func (l *eventLoop) ReportMalformedFrame(from protocol.NodeID, err error) {
	l.node.options.Logger.Error("dropped a frame", "from", from, "error", err)
}

func (l *eventLoop) RunCachedJobs() bool {
	return l.workers.runCachedJobs()
}

func (l *eventLoop) AppendLog(shard protocol.ShardID, copyID protocol.CopyID, entries []protocol.Entry, committed uint64) {
	l.node.log.Load().Append(shard, copyID, entries, committed)
}

func (l *eventLoop) SyncLog(batch uint64) {
	if l.deferredBatch = batch; !l.defersSync {
		l.startDeferredSync()
	}
}

func (l *eventLoop) CreateCopy(shard protocol.ShardID, copyID protocol.CopyID) {
	l.node.engine.CreateCopy(shard, copyID)
}

func (l *eventLoop) DropCopy(copyID protocol.CopyID) {
	l.node.engine.DropCopy(copyID)
	l.node.log.Load().DropCopy(copyID)
}

func (l *eventLoop) Apply(copyID protocol.CopyID, entries []protocol.Entry) {
	l.node.engine.Apply(copyID, entries)
}

func (l *eventLoop) GetSummary(copyID protocol.CopyID) partition.Summary {
	return l.node.engine.GetSummary(copyID)
}

func (l *eventLoop) StartLookup(job *replication.LookupJob) {
	if job.NeedsMerge {
		l.workers.merges.submit(job)
	} else {
		l.workers.queuePointJob(job, len(job.Writes))
	}
}

func (l *eventLoop) StartRead(job *replication.ReadJob) {
	if job.IsScan {
		l.workers.scans.submit(job)
	} else {
		l.workers.queuePointJob(job, max(1, len(job.Read.Keys)))
	}
}

func (l *eventLoop) RaiseAlarm(description string) {
	l.node.options.Logger.Error("alarm: copies disagree on committed data", "description", description)
}
