package service

// OutcomeCounts counts client operations by their response. An operation that the client's own input
// failed, as by a version conflict, is in neither count.
type OutcomeCounts struct {
	// SucceededCount counts acknowledged writes or answered reads.
	SucceededCount uint64 `json:"succeeded_count"`
	// FailedCount counts the operations with status 429 or 5xx.
	FailedCount uint64 `json:"failed_count"`
}

// Add returns the sum of c and other.
func (c OutcomeCounts) Add(other OutcomeCounts) OutcomeCounts {
	return OutcomeCounts{c.SucceededCount + other.SucceededCount, c.FailedCount + other.FailedCount}
}

// Subtract returns the counts since baseline.
func (c OutcomeCounts) Subtract(baseline OutcomeCounts) OutcomeCounts {
	return OutcomeCounts{c.SucceededCount - baseline.SucceededCount, c.FailedCount - baseline.FailedCount}
}

// Outcomes holds a node's counts since its start, and those of the last few seconds.
type Outcomes struct {
	Writes       OutcomeCounts `json:"writes"`
	Reads        OutcomeCounts `json:"reads"`
	RecentWrites OutcomeCounts `json:"recent_writes"`
	RecentReads  OutcomeCounts `json:"recent_reads"`
}
