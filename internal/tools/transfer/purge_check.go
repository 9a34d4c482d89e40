package transfer

import (
	"cmp"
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

// sendPurgeChecks returns ErrPurgedDeletions if a shard may still hold documents that a salvaged copy has deleted without leaving a line.
func (m *importer) sendPurgeChecks(ctx context.Context) error {
	failedChecks := map[uint64][]record{}
	for _, check := range m.purgeChecks {
		results, err := m.sendMerges(ctx, []record{check})
		if err != nil {
			return fmt.Errorf("check the purged deletions of the copy of line %d: %w", check.lineNumber, err)
		}
		if isSuperseded(results[0]) {
			exportID := parseExportID(check.origin)
			failedChecks[exportID] = append(failedChecks[exportID], check)
		}
	}
	var reports []error
	for exportID, checks := range failedChecks {
		const remedy = "delete those of that shard that the whole file of that copy has no line for, unless a client has written them since, or they were unreadable there"
		report := fmt.Errorf("%w: the copy of line %d has purged tombstones, and the index has documents from an older copy of that shard", ErrPurgedDeletions, checks[0].lineNumber)
		counts, err := m.resolveUnlistedDocuments(ctx, checks, exportID)
		if err != nil {
			reports = append(reports, fmt.Errorf("%w; %s; the import could not list them: %w", report, remedy, err))
		} else if counts.namedCount > 0 {
			reports = append(reports, fmt.Errorf("%w; of the %d that are listed above, %s", report, counts.namedCount, remedy))
		}
		if counts.unprovenCount > 0 {
			reports = append(reports, fmt.Errorf("%w: the copy of line %d has purged tombstones, and no history is proven for %d documents that the input has no line for; "+
				"they may be live documents of other shards, so delete only one that you know to have been deleted", ErrPurgedDeletions, checks[0].lineNumber, counts.unprovenCount))
		}
	}
	return errors.Join(reports...)
}

// sendMerges returns nil or a conflict for each of records, which must fit in one request.
func (m *importer) sendMerges(ctx context.Context, records []record) (results []error, err error) {
	if len(records) == 0 {
		return nil, nil
	}
	err = m.retryOperation(ctx, func() (err error) {
		results, err = m.sendBulk(ctx, records)
		for _, result := range results {
			if client.GetStatusCode(result) != http.StatusConflict {
				err = cmp.Or(err, result)
			}
		}
		return err
	})
	return results, err
}

func isSuperseded(result error) bool {
	statusError, hasStatus := errors.AsType[*client.StatusError](result)
	return hasStatus && statusError.Type == documents.SupersededErrorType
}
