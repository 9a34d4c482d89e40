package mutation

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

const (
	mergeDecisionSource  = "recordmerge/decide.go"
	mergeSelectionSource = "recordmerge/selection.go"
	mergeOptionsSource   = "recordmerge/options.go"
	mergeOriginSource    = "recordmerge/origin.go"
)

var mergeViolationPattern = regexp.MustCompile(`merge violated.*`)

// mergeMutations are detected by the model test of package recordmerge.
var mergeMutations = map[string]patch{
	"order records by seq_no alone":          {mergeOriginSource, " && o.seqNo <= lineage.Compare(o.history, other.history).CommonSeqNo", ""},
	"let an unknown origin precede any":      {mergeOriginSource, "return o.seqNo != 0 && ", "return "},
	"let the higher version win a conflict":  {mergeDecisionSource, "case stored.isAtOrBefore(offered),", "case write.Version > current.Version, stored.isAtOrBefore(offered),"},
	"store no origin":                        {mergeDecisionSource, "entry.Origin = write.Origin", ""},
	"list an older salvaged record":          {mergeDecisionSource, ", offered.isAtOrBefore(storedOrigin):", ":"},
	"ignore removals after the fork":         {mergeDecisionSource, "case removedSeqNo <= commonSeqNo:", "case removedSeqNo <= commonSeqNo || true:"},
	"store a record that the shard removed":  {mergeDecisionSource, "case wasStored:", "case wasStored && false:"},
	"restore what the shard has deleted":     {mergeDecisionSource, "case storesMissing && offered.seqNo != 0 && ", "case false && "},
	"restore what another log has deleted":   {mergeDecisionSource, "case storesMissing && offered.seqNo != 0 && ", "case storesMissing && wasStored && "},
	"take an unflagged record for no repair": {mergeOptionsSource, "case current.VersionFlags&protocol.VersionWasNeverForced == 0:", "case false:"},
	"store what a merged copy has purged":    {mergeDecisionSource, " && isOutdatedByMergedCopy(offered, target):", " && false:"},
	"report no purge of a continued history": {"recordmerge/purges.go", "check.history) >= protocol.FirstWriteSeqNo ||", "check.history) > 1<<62 ||"},
	"delete what a damaged copy lacks":       {"recordmerge/purges.go", "c.HasAllRecords && horizon", "horizon"},
	"name a document that a client wrote":    {"recordmerge/purges.go", "current.IsLive && (isInherited || ", "current.IsLive && (true || isInherited || "},
	"offer uncommitted entries":              {mergeSelectionSource, "return r.SeqNo <= s.copies[copyIndex].CommittedSeqNo && ", "return "},
	"let an uncommitted entry hide others":   {mergeSelectionSource, "if c.isCommitted && !other.isCommitted {", "if false {"},
	"select the highest seq_no of all":       {mergeSelectionSource, " && s.isInLog(c.Record, other.CopyIndex) ||", " ||"},
	"take equal writes for one":              {mergeSelectionSource, "(conflictSeqNo == 0 || conflictSeqNo > c.SeqNo)", "(conflictSeqNo == 0 || true)"},
	"omit entries after a loss of data":      {mergeSelectionSource, "other.LastLossTerm == own.LastLossTerm && other.LastLossTerm <= r.Term && ", ""},
	"take an unreadable record for removed":  {mergeSelectionSource, "other.HasAllRecords && ", ""},
	"offer what a damaged copy has purged":   {mergeSelectionSource, "case s.mayBePurged(c.Record, records):", "case false:"},
	"compare a line's internal version":      {mergeOptionsSource, "case !write.HasMergeOption(protocol.MergeHasExternalVersion) || ", "case "},
	"compare a stored internal version":      {mergeOptionsSource, " || !current.HasExternalVersion():", ":"},
	"undo a repaired version":                {mergeOptionsSource, "case write.Version > current.Version && current.VersionFlags&protocol.VersionWasLowered == 0:", "case write.Version > current.Version:"},
	"forget a repair at the next write":      {mergeOptionsSource, " | current.VersionFlags&protocol.VersionWasLowered", ""},
	"compare a version with no record":       {mergeOptionsSource, "case d == Conflict && current.IsStored() && write.HasMergeOption(protocol.MergePrefersHigherVersion):", "case d == Conflict && !current.IsStored():\n\t\td = Apply\n\tcase d == Conflict && write.HasMergeOption(protocol.MergePrefersHigherVersion):"},
	"restore over a later deletion":          {mergeOptionsSource, "case !current.IsLive || offered.seqNo == 0:", "case offered.seqNo == 0:"},
	"drop a higher tombstone":                {mergeOptionsSource, "case current.IsStored() && write.Version <= current.Version,", "case current.IsStored(),"},
	"lower a version without the role":       {mergeOptionsSource, " && !write.HasMergeOption(protocol.MergeMayLowerVersion))", " && false)"},
	"replace despite keep_existing":          {mergeOptionsSource, "isKept := current.IsLive && ", "isKept := false && "},
	"offer what a later copy has removed":    {mergeSelectionSource, " || s.isRemoved(c.Record, records)", ""},
}

func TestMergeMutationsAreDetected(t *testing.T) {
	requireModelViolations(t, mergeMutations, "recordmerge", mergeViolationPattern)
}

// requireModelViolations runs the model tests of a package under internal/core with each of mutations.
func requireModelViolations(t *testing.T, mutations map[string]patch, packageName string, violationPattern *regexp.Regexp) {
	for name, p := range mutations {
		t.Run(name, func(t *testing.T) {
			overlayPath := writeOverlay(t, []patch{p})
			if os.Getenv(enablingVariable) == "" {
				t.Skipf("the patch applies; set %s=1 to build and run it", enablingVariable)
			}
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath, "../../internal/core/"+packageName, "-run", "^TestModel").CombinedOutput()
			violation := violationPattern.Find(output)
			if err == nil || violation == nil {
				t.Fatalf("the model reports no violation (exit: %v):\n%s", err, output)
			}
			t.Logf("%s", violation)
		})
	}
}
