package mutation

const (
	timeMarkSource  = "replication/time_marks.go"
	timelineSource  = "timeline/timeline.go"
	watermarkSource = "cluster/retention.go"
)

// retentionMutations concern the expiry watermark and the time marks.
var retentionMutations = []mutation{
	{name: "acknowledge a longer retention on a primary that lacks it", scenario: "retention_watermark_on_lagging_primary", patches: []patch{
		{retentionSource, "p.manager.state.Version < writes[0].Version || ", ""},
	}},
	{name: "acknowledge a longer retention before the no-op commits", scenario: "retention_watermark_after_unreplicated_expiry", patches: []patch{
		{retentionSource, " || p.retention.needsExpiryCheck)", ")"},
		{writeSource, "\tcase attempt.Read != nil:", `case attempt.Read == nil && attempt.Writes[0].Action == protocol.ActionAwaitState:
			m.sendAttemptReply(sender, protocol.AttemptReply{Status: protocol.AttemptCompleted, WriteResults: []protocol.WriteResult{{Outcome: protocol.OutcomeOK}}})
		case attempt.Read != nil:`},
	}},
	{name: "raise the watermark to the clock", patches: []patch{
		{watermarkSource, "index.ExpiryWatermarkNs = &maxDueStamp", "index.ExpiryWatermarkNs = new(int64(e.RetentionClock))"},
	}},
	{name: "postpone the expiries of the watermark until there is a retention", scenario: "retention_watermark_after_unreplicated_expiry", patches: []patch{
		{retentionSource, "r.needsExpiryCheck = false\n", "r.needsExpiryCheck = false\nif r.index.GetRetention() == 0 { return }\n"},
	}},
	{name: "stamp a time mark before its commit", scenario: "tombstone_stamp_before_commit", patches: []patch{
		{timeMarkSource, "CountMarksThrough(p.applied.SeqNo)", "CountMarksThrough(logged.Applied.SeqNo)"},
	}},
	{name: "stamp a time mark with the clock in the node's state", patches: []patch{
		{timeMarkSource, "int64(m.barriers.retentionClock)", "int64(m.state.RetentionClock)"},
	}},
	{name: "stamp a time mark that has grown since the barrier began", patches: []patch{
		{timeMarkSource, "SeqNo: queue.barrierSeqNo,", "SeqNo: c.log.getLast().SeqNo,"},
	}},
	{name: "count a replaced document in its old time mark", patches: []patch{
		{"partition/marks.go", "!s.Timeline.IsZero() || ", ""},
	}},
	{name: "let a time mark span two partitions", patches: []patch{
		{timelineSource, " || log.HasBoundaryBetween(t.marks[count-1].LastSeqNo, entry.SeqNo)", ""},
	}},
	{name: "age tombstones by a jump of the primary's clock", scenario: "tombstone_survives_clock_jump", patches: []patch{
		{"replication/tombstones.go", "step <= maxTickStep", "true"},
	}},
}

func init() {
	mutations = append(mutations, retentionMutations...)
}
