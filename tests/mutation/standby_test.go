package mutation

import (
	"regexp"
	"testing"
)

const (
	standbyShardSource    = "standby/shard.go"
	standbyPositionSource = "standby/position.go"
	standbyTailSource     = "standby/tail.go"
	copiedPrefixSource    = "recordmerge/copied_prefix.go"
)

// standbyMutations are detected by the model test of package standby.
var standbyMutations = map[string]patch{
	"accept a page after any cursor":           {standbyShardSource, " || status.Cursor != previousCursor", ""},
	"accept a page after the promotion":        {standbyShardSource, "if !cluster.AcceptsPages(s.Index) {", "if false {"},
	"purge while the tail is pending":          {standbyShardSource, "return cluster.IsTailPending(s.Index) || ", "return "},
	"trust the cursor's fingerprint":           {standbyPositionSource, "if previous.SourceTerm.SeqNo != 0 {", "if false {"},
	"take the end of a window for a prefix":    {standbyPositionSource, " && p.SettleSeqNo == 0", ""},
	"take an open window for a prefix":         {standbyPositionSource, " && p.ThroughSeqNo == 0", ""},
	"merge without the position":               {standbyTailSource, "if page.SeqNo == 0 {", "if true {"},
	"lose the position's term after restarts":  {standbyTailSource, "omittedCount > 0 {", "omittedCount > 0 && false {"},
	"log no update that changes nothing":       {standbyShardSource, "if !cluster.IsTailPending(s.Index) || current", "if true || current"},
	"take an omitted key for a copied one":     {standbyTailSource, "if position.SettleSeqNo != 0 {", "if false {"},
	"ignore the copied part of a window":       {standbyTailSource, "prefix.KeySeqNo = position.ThroughSeqNo", ""},
	"overwrite a write of the promoted site":   {copiedPrefixSource, "case lastSeqNo <= prefix.TargetSeqNo && ", "case (lastSeqNo <= prefix.TargetSeqNo || true) && "},
	"ignore a purge after the promotion":       {copiedPrefixSource, "lastSeqNo = target.RemovedSeqNo", ""},
	"merge a record of another source history": {copiedPrefixSource, " && prefix.KeySeqNo <= commonSeqNo", ""},
	"drop a record of another source history":  {copiedPrefixSource, "case offered.seqNo <= min(commonSeqNo, prefix.SettledSeqNo):", "case offered.seqNo <= prefix.SettledSeqNo:"},
}

func TestStandbyMutationsAreDetected(t *testing.T) {
	requireModelViolations(t, standbyMutations, "standby", regexp.MustCompile(`standby violated.*`))
}
