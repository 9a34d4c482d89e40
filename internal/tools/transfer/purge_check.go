package transfer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"syncset/internal/core/recordmerge"
	"syncset/internal/httpapi/documents"
	"syncset/internal/tools/client"
)

// ErrPurgedDeletions ends an import that has processed all lines.
var ErrPurgedDeletions = errors.New("all lines were processed, but deleted documents may remain in the index")

// addPurgeCheck keeps a check for each salvaged copy that has purged tombstones. It has only the key of a line, which
// selects the shard, so that it is not refused for that line's source or version.
func (m *importer) addPurgeCheck(r record) {
	if !r.isMerge || r.kind != kindSalvaged || r.origin == "" {
		return
	}
	offered, _ := recordmerge.ParseOriginText(r.origin) // parseLine has validated it.
	check := recordmerge.NewPurgeCheck(offered)
	if _, isKnown := m.purgeChecks[check]; check != "" && !isKnown {
		m.purgeChecks[check] = record{
			lineNumber: r.lineNumber, kind: kindSalvaged, id: strings.Clone(r.id), routing: strings.Clone(r.routing),
			origin: string(recordmerge.AppendOriginText(nil, check)), isDeletion: true, isMerge: true,
		}
	}
}

// sendPurgeChecks returns ErrPurgedDeletions if a shard may hold documents that a salvaged copy has deleted without leaving a line.
func (m *importer) sendPurgeChecks(ctx context.Context) error {
	for _, check := range m.purgeChecks {
		var result error
		err := m.retryOperation(ctx, func() error {
			results, err := m.sendBulk(ctx, []record{check})
			if err != nil {
				return err
			} else if result = results[0]; result != nil && client.GetStatusCode(result) != http.StatusConflict {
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
