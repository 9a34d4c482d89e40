package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"syncset/internal/core/recordmerge"
	"syncset/internal/httpapi/documents"
	"syncset/internal/tools/client"
)

// maxPurgeCheckCount exceeds the number of copies that the files of one import come from.
const maxPurgeCheckCount = 64

// ErrPurgedDeletions ends an import that has processed all lines.
var ErrPurgedDeletions = errors.New("all lines were processed, but deleted documents may remain in the index")

// addPurgeCheck keeps one line of each salvaged copy that has purged tombstones. The check repeats that line's merge
// with another origin, so it changes nothing in a cluster that ignores origins.
func (m *importer) addPurgeCheck(r record) {
	if !r.isMerge || r.kind != kindSalvaged || r.origin == "" || len(m.purgeChecks) == maxPurgeCheckCount {
		return
	}
	offered, _ := recordmerge.ParseOriginText(r.origin) // parseLine has validated it.
	r.origin = string(recordmerge.AppendOriginText(nil, recordmerge.NewPurgeCheck(offered)))
	if r.origin != "" && !slices.ContainsFunc(m.purgeChecks, func(check record) bool { return check.origin == r.origin }) {
		m.purgeChecks = append(m.purgeChecks, r)
	}
}

// sendPurgeChecks returns ErrPurgedDeletions if a shard may hold documents that a salvaged copy has deleted without leaving a line.
func (m *importer) sendPurgeChecks(ctx context.Context) error {
	for _, check := range m.purgeChecks {
		send := m.sendSingle
		if check.fitsInBulk() {
			send = m.sendBulk
		}
		var result error
		err := m.retryOperation(ctx, func() error {
			results, err := send(ctx, []record{check})
			if err != nil {
				return err
			} else if result = results[0]; result != nil && isTransient(result) {
				return result
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("check the purged deletions of the copy of line %d: %w", check.lineNumber, err)
		}
		if statusError, hasStatus := errors.AsType[*client.StatusError](result); hasStatus && statusError.Type == documents.SupersededErrorType {
			return fmt.Errorf("%w: the copy of line %d has purged tombstones, and the index has documents from an older copy of that shard; "+
				"delete those of them that this file has no line for, and that no client has written since", ErrPurgedDeletions, check.lineNumber)
		}
	}
	return nil
}
