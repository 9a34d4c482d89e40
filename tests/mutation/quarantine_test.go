package mutation

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const (
	quarantineSource      = "replication/quarantine.go"
	suffixReviewSource    = "suffix/review.go"
	unverifiedTermSource  = "cluster/unverified_term.go"
	quarantineStoreSource = "../quarantine/store.go"
)

var quarantineViolationPattern = regexp.MustCompile(`quarantine violated.*`)

func init() {
	mutations = append(mutations, []mutation{
		{name: "truncate without a quarantine", patches: []patch{
			{quarantineSource, "if !c.saveSuffix(seqNo, class) {", "if false && !c.saveSuffix(seqNo, class) {"},
		}},
		{name: "truncate before the quarantine is synced", patches: []patch{
			{quarantineSource, "StartQuarantine(q.job)\n\treturn false", "StartQuarantine(q.job)\n\treturn true"},
		}},
		{name: "drop a copy without a quarantine", patches: []patch{
			{"replication/configuration.go", "if !c.saveBeforeDrop() {", "if false {"},
		}},
		{name: "drop a copy before the quarantine is synced", scenario: "quarantine_before_drop", patches: []patch{
			{quarantineSource, "c.saveSuffix(c.applied.SeqNo, class)", "(c.saveSuffix(c.applied.SeqNo, class) || true)"},
		}},
		{name: "take the suffix of every dropped copy for routine", scenario: "quarantine_before_drop", patches: []patch{
			{quarantineSource, "= !reply.HasMissingWrites,", "= true,"},
		}},
		{name: "take no suffix for unproven", scenario: "quarantine_after_two_old_disks", patches: []patch{
			{suffixReviewSource, "shard.GetUnverifiedTerm() > term", "false"},
		}},
		{name: "take every suffix for unproven", patches: []patch{
			{suffixReviewSource, "shard.GetUnverifiedTerm() > term", "true"},
		}},
		{name: "record no unverified promotion", scenario: "quarantine_after_two_old_disks", patches: []patch{
			{promotionSource, "if !isVerified {", "if !isVerified && false {"},
		}},
		{name: "verify a promotion by the reply of any member", scenario: "quarantine_after_two_old_disks", patches: []patch{
			{unverifiedTermSource, "s.IsCopyVerified(shard.FindMember(reply.CopyId))", "shard.FindMember(reply.CopyId) != nil"},
		}},
		{name: "verify no promotion by a log copy", scenario: "log_copy_proves_suffix_unacknowledged", patches: []patch{
			{unverifiedTermSource, "return !AwaitsAttachedLogCopy(shard) &&", "return !shard.UsesLogCopies() &&"},
		}},
		{name: "prove a write uncommitted by its own term", scenario: "recovery_names_lost_unmarked_write", patches: []patch{
			{unverifiedTermSource, "earlier.LastTerm <= stored.LastTerm", "earlier.LastTerm < stored.LastTerm"},
		}},
		{name: "prove a write uncommitted by an earlier term", scenario: "recovery_names_unmarked_write_of_later_term", patches: []patch{
			{unverifiedTermSource, "stored.LastTerm < primary.LastTerm && ", ""},
		}},
		{name: "evict unproven suffixes", scenario: "quarantine_after_two_old_disks", patches: []patch{
			{suffixReviewSource, "return h.Class == Routine", "return h.Class != Pending"},
		}},
	}...)
}

// quarantineFileMutations are detected by the tests of packagePath that match testPattern.
var quarantineFileMutations = map[string]struct {
	patch
	packagePath, testPattern string
}{
	"skip the sync of the file":      {patch{"../quarantine/files.go", "created.Sync(), ", ""}, "internal/quarantine", "PowerCut"},
	"skip the sync of its directory": {patch{quarantineStoreSource, "writes.Wait(), s.syncDirectory(s.path), ", "writes.Wait(), "}, "internal/quarantine", "PowerCut"},
	"skip the sync of its parent":    {patch{quarantineStoreSource, ", s.syncDirectory(s.fileSystem.PathDir(s.path))", ""}, "internal/quarantine", "PowerCut"},
	"evict files of any class":       {patch{quarantineStoreSource, "older.IsEvictable() && ", ""}, "internal/quarantine", "Evicted"},
	"keep expired entries":           {patch{suffixReviewSource, "return h.Class != Pending && ", "return false && "}, "internal/quarantine", "Expire"},
	"skip the files in an erasure":   {patch{"../httpapi/monitoring/erasure.go", "slices.Collect(maps.Keys(e.mergeSeqNos))", "slices.Collect(maps.Keys(e.mergeSeqNos))[:0]"}, "tests/operations", "ForceMergeErasesTheQuarantine"},
}

func TestQuarantineFileMutationsAreDetected(t *testing.T) {
	for name, m := range quarantineFileMutations {
		t.Run(name, func(t *testing.T) {
			overlayPath := writeOverlay(t, []patch{m.patch})
			if os.Getenv(enablingVariable) == "" {
				t.Skipf("the patch applies; set %s=1 to build and run it", enablingVariable)
			}
			command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-count=1", "-overlay", overlayPath, "../../"+m.packagePath, "-run", m.testPattern)
			if strings.HasPrefix(m.packagePath, "tests/") { // Its processes need the mutation too.
				executablePath := filepath.Join(t.TempDir(), "syncset")
				if output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, "-o", executablePath, "syncset/cmd/syncset").CombinedOutput(); err != nil {
					t.Fatalf("build syncset: %v\n%s", err, output)
				}
				command.Env = append(os.Environ(), "SYNCSET_TEST_EXECUTABLE="+executablePath)
			}
			output, err := command.CombinedOutput()
			violation := quarantineViolationPattern.Find(output)
			if err == nil || violation == nil {
				t.Fatalf("the tests report no violation (exit: %v):\n%s", err, output)
			}
			t.Logf("%s", violation)
		})
	}
}
