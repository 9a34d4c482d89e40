package audit

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
)

// Names of the checks.
const (
	checkLinearizable   = "keys and histories are linearizable (P1, P3, P4, P6)"
	checkReadBack       = "every written key is read back (P1)"
	checkEqualCopies    = "copies are equal (P2)"
	checkNoMajority     = "healthy shards serve without a majority (P5)"
	checkPatternService = "changing patterns are served without a majority (P5)"
	checkRemovalBlocked = "no acknowledgement while a removal is blocked (P2, P5)"
	checkFailover       = "healthy nodes serve every shard after a failover"
	checkCopyCount      = "acknowledgements report min_in_sync_copies (P7)"
	checkAtMostOnce     = "a write has one id, version and position (P8)"
	checkNotApplied     = "a returned value was written and not refused (P8)"
	checkStatuses       = "statuses are the documented ones"
	checkBulkOrder      = "bulk items of a key apply in order"
	checkPositions      = "_seq_no and _primary_term rise with the version"
	checkSourceBytes    = "documents are returned byte for byte"
	checkHistoryForm    = "histories are sorted, exactly counted and of one parcel"
	checkHistoryPrefix  = "a history is a prefix of each shard's log"
	checkExportCount    = "an export has each key once, and agrees with _count"
	checkControlPlane   = "a template is linearizable (P6 for controllers, P8)"
	checkIndexDeletion  = "index deletion is linearizable"
	checkAtomicGroups   = "no response or backup has a part of an atomic group"
	checkRetention      = "nothing expires early, and nothing expired returns"
	checkExpiry         = "overdue documents expire"
	checkFeedOrder      = "the feed has a key's changes in order, at most once"
	checkFeedComplete   = "a caught-up consumer has every acknowledged write"
	checkScannerRole    = "a scanner can only create, and write states"
	checkRefusals       = "invalid, forbidden and revoked requests are refused"
	checkRestoreReads   = "a read during a restore fails or has all data"
	checkFeedStart      = "start=now skips the stored documents"
	checkFeedCauses     = "a 410 has its true cause"
	checkErasure        = "no file has a deleted document after _forcemerge"
	checkQueryForm      = "a query's hits match, are sorted, and are counted exactly"
	checkAliasTarget    = "a request through an alias reaches its current index"
	checkFinalContent   = "a swapped or blocked index gains no document"
	checkAliasWrites    = "a write beside swaps and blocks is stored as reported"
)

const printedViolationLimit = 5

// report has the number of cases and the violations of each check.
type report struct {
	mutex      sync.Mutex
	caseCounts map[string]int
	violations map[string][]string
}

// expectTrue counts one case of the named check, and a violation unless condition holds.
func (r *report) expectTrue(name string, condition bool, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.caseCounts[name]++
	if !condition {
		r.violations[name] = append(r.violations[name], fmt.Sprintf(format, arguments...))
	}
}

// printTo writes one line for each check that had a case, and returns the number of violations.
func (r *report) printTo(output io.Writer) (violationCount int) {
	for _, name := range slices.Sorted(maps.Keys(r.caseCounts)) {
		violations := r.violations[name]
		violationCount += len(violations)
		fmt.Fprintf(output, "%-58s %8d cases %6d violations\n", name, r.caseCounts[name], len(violations))
		for _, violation := range violations[:min(len(violations), printedViolationLimit)] {
			fmt.Fprintln(output, "   ", violation)
		}
	}
	return violationCount
}

// summarizeRecord returns the number of operations by outcome, and of faults by name.
func summarizeRecord(operations []*operation) string {
	outcomes, faults := map[string]int{}, map[string]int{}
	for _, o := range operations {
		switch {
		case o.Kind == kindFault:
			faults[o.ID]++
		case o.Kind == kindExport && o.Via != "":
			outcomes["indices_read_by_"+o.Via]++
		case o.Kind == kindAliasSwap || o.Kind == kindWriteBlock:
			outcomes[fmt.Sprint(o.Kind, "_", o.Status, "_fenced_", o.IsFenced)]++
		case o.Kind == kindQuery:
			outcomes[fmt.Sprint("queries_", o.Status)]++
		case o.Kind == kindRestoreRead:
			outcomes[fmt.Sprint("restore_reads_", o.Status)]++
		case o.RefusalStatus != 0 && o.Status == o.RefusalStatus:
			outcomes[fmt.Sprint("refusals_", o.Kind, "_", o.Status)]++
		case o.Kind == kindChanges && o.Status == http.StatusGone:
			outcomes["feed_pages_"+cmp.Or(o.ErrorType, "410")]++
		case o.Kind == kindChanges:
			outcomes[fmt.Sprint("feed_pages_", o.Status)]++
		case o.isRead() && o.isAnswered():
			outcomes["reads_answered"]++
		case o.isRead():
			outcomes["reads_failed"]++
		case !o.isWrite():
		case o.isAcknowledged():
			outcomes["writes_acknowledged"]++
		case o.isAnswered():
			outcomes["writes_conflicting"]++
		case o.Status == statusNotSent:
			outcomes["writes_not_sent"]++
		case o.isRefused():
			outcomes["writes_refused"]++
		default:
			outcomes["writes_unknown"]++
		}
	}
	return fmt.Sprintf("%d operations %v, faults %v", len(operations), outcomes, faults)
}

// OperationCounts counts reads and writes by outcome. A _bulk or _mget request has one for each item.
type OperationCounts struct {
	AcknowledgedWrites int `json:"acknowledged_writes"`
	// Reads includes the writes that changed nothing, such as conflicts.
	Reads      int `json:"reads"`
	NotApplied int `json:"not_applied"`
	Unknown    int `json:"unknown"`
	Invalid    int `json:"invalid"`
}

func (c *OperationCounts) addOperation(o *operation) {
	switch {
	case !o.isRead() && !o.isWrite():
	case !hasDocumentedStatus(o):
		c.Invalid++
	case o.isAcknowledged():
		c.AcknowledgedWrites++
	case o.isAnswered():
		c.Reads++
	case o.isRead() || o.isRefused():
		c.NotApplied++
	default:
		c.Unknown++
	}
}
