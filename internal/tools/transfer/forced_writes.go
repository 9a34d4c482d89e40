package transfer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/documents"
	"syncset/internal/tools/client"
)

// A forced write is not idempotent: an attempt with an unknown outcome can arrive after its retry, after later lines and
// after a client's write. So each attempt replaces only the record that the previous answer has named, and the first one none.

// maxSeqNoLimitCount bounds the attempts at a key that clients rewrite between any two. The line is then rejected.
const maxSeqNoLimitCount = 8

var (
	errKeyKeepsChanging = fmt.Errorf("the key was rewritten before each of %d attempts, and keeps its document; import the line again once its writers are paused", maxSeqNoLimitCount)
	// errUnconditionalWrite has a status for which isTransient does not hold.
	errUnconditionalWrite = &client.StatusError{StatusCode: http.StatusConflict, Type: "unknown_outcome_exception",
		Reason: "a forced request to a process of release 0.5.0 got no answer, and may still replace later writes; check the keys of this input, and repeat the import"}
)

func (m *importer) isForced(r *record) bool {
	return !r.isMerge && (m.options.KeepsExisting || m.options.ReplacesExisting)
}

// listForceParameters returns the parameters of a forced write, other than its version and version_type.
func (m *importer) listForceParameters(r *record) [][2]string {
	if r.omitsSeqNoLimit {
		return nil
	}
	return [][2]string{{documents.SeqNoLimitParameter, strconv.FormatUint(r.seqNoLimit, 10)}}
}

// raiseSeqNoLimit reports whether result names a record at or above the limit of r, which the next attempt then replaces.
func (m *importer) raiseSeqNoLimit(r *record, result error) bool {
	statusError, hasStatus := errors.AsType[*client.StatusError](result)
	if !hasStatus || !m.isForced(r) || statusError.Type != documents.SupersededErrorType {
		return false
	}
	if seqNo, err := strconv.ParseUint(statusError.SeqNo, 10, 63); err == nil {
		r.seqNoLimit = seqNo + 1
	}
	r.seqNoLimitCount++
	return true
}

// isSeqNoLimitUnknown reports whether err is the refusal of a whole request by a process of release 0.5.0.
func isSeqNoLimitUnknown(err error) bool {
	return client.GetStatusCode(err) == http.StatusBadRequest && strings.Contains(err.Error(), "["+documents.SeqNoLimitParameter+"]")
}

// sendWithoutSeqNoLimit repeats one request that a process of release 0.5.0 has refused. Nothing stops a late copy
// of it, so the import ends unless it is answered.
func sendWithoutSeqNoLimit(ctx context.Context, records []record, send func(context.Context, []record) ([]error, error)) ([]error, error) {
	records = slices.Clone(records)
	for i := range records {
		records[i].omitsSeqNoLimit = true
	}
	results, err := send(ctx, records)
	requestError := err
	if err == nil && len(results) == 1 {
		requestError = results[0]
	}
	if status := client.GetStatusCode(requestError); requestError != nil && (status == 0 || status == http.StatusBadGateway || status == http.StatusGatewayTimeout) {
		return nil, fmt.Errorf("%w: %s", errUnconditionalWrite, requestError.Error())
	}
	return results, err
}

// splitRepeatedKeys puts the Nth line of each key into round N, so that no line overtakes an earlier one that is sent again.
func splitRepeatedKeys(batch []record) (rounds [][]record) {
	lineCounts := map[protocol.Key]int{}
	for _, r := range batch {
		key := r.getKey()
		if lineCounts[key] == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[lineCounts[key]] = append(rounds[lineCounts[key]], r)
		lineCounts[key]++
	}
	return rounds
}
