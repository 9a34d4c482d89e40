package transfer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"syncset/internal/httpapi/documents"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/tools/client"
)

// fitsInBulk reports whether a _bulk line preserves the document and keeps the request small.
func (r *record) fitsInBulk() bool {
	return len(r.source) <= maxBatchSize && !strings.ContainsAny(r.source, "\r\n")
}

// getVersion returns the external version to send. Unlike a create, a write with a version conflicts with a tombstone.
func (r *record) getVersion() uint64 {
	if !r.hasVersion {
		return 1
	}
	return r.version
}

// appendIdentity appends a JSON object with the record's key, without the closing brace.
func (r *record) appendIdentity(output []byte) []byte {
	output = jsonvalue.AppendString(output, `{"_id":`, r.id)
	if r.routing != "" {
		output = jsonvalue.AppendString(output, `,"routing":`, r.routing)
	}
	return output
}

// writeBatch gives every record an outcome, in the order of the lines, or returns an error that ends the import.
func (m *importer) writeBatch(ctx context.Context, batch []record) error {
	batch = slices.DeleteFunc(batch, func(r record) bool {
		isSkipped := r.isDeletion && m.options.KeepsExisting
		if isSkipped {
			m.incrementCounter(&m.result.Kept)
		}
		return isSkipped
	})
	for i := range batch {
		if m.lacksWriteRole.Load() && m.isFirstVersion(&batch[i]) {
			batch[i].convertToCreation()
		}
	}
	rounds := [][]record{batch}
	if m.options.KeepsExisting || m.options.ReplacesExisting {
		rounds = splitRepeatedKeys(batch)
	}
	for _, round := range rounds {
		if err := m.writeRound(ctx, round); err != nil {
			return err
		}
	}
	return nil
}

// writeRound sends each record in a _bulk request if it fits, and classifies the conflicts.
func (m *importer) writeRound(ctx context.Context, batch []record) error {
	for len(batch) > 0 {
		recordCount, send := slices.IndexFunc(batch, func(r record) bool { return !r.fitsInBulk() }), m.sendBulk
		if recordCount < 0 {
			recordCount = len(batch)
		} else if recordCount == 0 {
			recordCount, send = 1, m.sendSingle
		}
		conflicts, err := m.writeRecords(ctx, batch[:recordCount], send)
		if err == nil {
			err = m.classifyConflicts(ctx, conflicts)
		}
		if err != nil {
			return err
		}
		batch = batch[recordCount:]
	}
	return nil
}

// writeRecords resends the records that fail transiently, and returns those whose key is taken.
// send returns one result per record.
func (m *importer) writeRecords(ctx context.Context, pending []record, send func(context.Context, []record) ([]error, error)) (conflicts []record, err error) {
	var eligibleCount int // A retry takes no unsent records, because they would inherit its deadline.
	sendPending := func() error {
		var results []error
		err := m.requestSize.sendPrefix(pending[:eligibleCount], func(records []record) (err error) {
			results, err = send(ctx, records)
			if isSeqNoLimitUnknown(err) || len(results) == 1 && isSeqNoLimitUnknown(results[0]) {
				results, err = sendWithoutSeqNoLimit(ctx, records, send)
			}
			return err
		})
		if err != nil {
			return err
		}
		var unfinished []record
		for i, result := range results {
			switch {
			case result == nil:
				m.incrementCounter(&m.result.Imported)
			case isTransient(result):
				unfinished, err = append(unfinished, pending[i]), result
			case m.raiseSeqNoLimit(&pending[i], result):
				if pending[i].seqNoLimitCount < maxSeqNoLimitCount {
					unfinished = append(unfinished, pending[i])
				} else {
					m.rejectLine(pending[i].lineNumber, errKeyKeepsChanging)
				}
			case client.GetStatusCode(result) == http.StatusConflict && m.options.KeepsExisting && !pending[i].isMerge:
				m.incrementCounter(&m.result.Kept)
			case client.GetStatusCode(result) == http.StatusConflict:
				statusError, _ := errors.AsType[*client.StatusError](result)
				pending[i].isSuperseded, pending[i].targetIndex = statusError.Type == documents.SupersededErrorType, statusError.Index
				conflicts = append(conflicts, pending[i])
			case client.GetStatusCode(result) == http.StatusForbidden && m.isFirstVersion(&pending[i]):
				m.lacksWriteRole.Store(true)
				pending[i].convertToCreation()
				unfinished = append(unfinished, pending[i])
			case affectsAllDocuments(result):
				return result
			default:
				m.rejectLine(pending[i].lineNumber, result)
			}
		}
		pending, eligibleCount = append(unfinished, pending[len(results):]...), len(unfinished)
		return err
	}
	for len(pending) > 0 && err == nil {
		eligibleCount = len(pending)
		err = m.retryOperation(ctx, sendPending)
	}
	// A proxy, or a node with a small memory budget, has refused the whole request.
	if client.GetStatusCode(err) == http.StatusRequestEntityTooLarge {
		if len(pending) == 1 {
			m.rejectLine(pending[0].lineNumber, err)
			return conflicts, nil
		}
		for half := range slices.Chunk(pending, (len(pending)+1)/2) {
			var halfConflicts []record
			if halfConflicts, err = m.writeRecords(ctx, half, send); err != nil {
				break
			}
			conflicts = append(conflicts, halfConflicts...)
		}
	}
	return conflicts, err
}

func affectsAllDocuments(err error) bool {
	statusError, hasStatus := errors.AsType[*client.StatusError](err)
	return !hasStatus || statusError.Type == "invalid_index_name_exception" ||
		slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound}, statusError.StatusCode)
}

// isFirstVersion reports whether convertToCreation would change r into a merge that the role create allows.
func (m *importer) isFirstVersion(r *record) bool {
	isForced := m.options.KeepsExisting || m.options.ReplacesExisting
	return !isForced && (!r.isMerge || r.kind == kindRestored) && !r.isDeletion && r.kind != kindSalvaged && r.getVersion() == 1
}

// convertToCreation makes r a merge without an origin, which replaces no record.
func (r *record) convertToCreation() {
	if r.isMerge, r.origin, r.versionType = true, "", ""; r.kind == kindRestored {
		r.kind = kindPlain
	}
}

// selectOperation returns the action that writes r, and its parameters other than the version.
func (m *importer) selectOperation(r *record) (action string, parameters [][2]string) {
	action, versionType := "index", "external"
	switch {
	case r.isMerge:
		versionType, parameters = "merge", m.listMergeParameters(r)
	case m.options.KeepsExisting:
		action, versionType, parameters = "create", "force", m.listForceParameters(r)
	case m.options.ReplacesExisting:
		versionType, parameters = "force", m.listForceParameters(r)
	}
	if r.isDeletion {
		action = "delete"
	}
	return action, append(parameters, [2]string{"version_type", versionType})
}

// listMergeParameters omits every default, because a process of release 0.5.0 knows only origin and store_missing.
func (m *importer) listMergeParameters(r *record) (parameters [][2]string) {
	addParameter := func(isSet bool, name, value string) {
		if isSet {
			parameters = append(parameters, [2]string{name, value})
		}
	}
	addParameter(r.origin != "", "origin", r.origin)
	addParameter(r.versionType != "", "origin_version_type", r.versionType)
	addParameter(r.kind != kindSalvaged, "store_missing", "true")
	addParameter(m.options.PrefersHigherVersion && (r.kind == kindSalvaged || r.kind == kindRestored), "prefer_higher_version", "true")
	addParameter(r.checksRecord, "check_record", "true")
	addParameter(r.requiresProof, "require_proof", "true")
	addParameter(m.options.KeepsExisting, "keep_existing", "true")
	return parameters
}

func (m *importer) sendBulk(ctx context.Context, records []record) ([]error, error) {
	var body []byte
	for _, r := range records {
		action, parameters := m.selectOperation(&r)
		body = jsonvalue.AppendUint(r.appendIdentity(fmt.Appendf(body, `{%q:`, action)), `,"version":`, r.getVersion())
		for _, parameter := range parameters {
			body = jsonvalue.AppendString(body, `,"`+parameter[0]+`":`, parameter[1])
		}
		if body = append(body, "}}\n"...); !r.isDeletion {
			body = append(append(body, r.source...), '\n')
		}
	}
	items, err := m.fetchItems(ctx, "/_bulk", body, "items", len(records))
	results := make([]error, len(items))
	for i, item := range items {
		if failure := item.Get("*.error"); failure.Exists() {
			results[i] = newItemError(int(item.Get("*.status").Int()), failure)
		}
	}
	return results, err
}

func (m *importer) sendSingle(ctx context.Context, records []record) ([]error, error) {
	r := records[0]
	action, parameters := m.selectOperation(&r)
	query := url.Values{"op_type": {action}, "version": {fmt.Sprint(r.getVersion())}}
	for _, parameter := range parameters {
		query.Set(parameter[0], parameter[1])
	}
	if r.routing != "" {
		query.Set("routing", r.routing)
	}
	_, err := m.sendRequest(ctx, http.MethodPut, "/"+m.escapedIndex+"/_doc/"+url.PathEscape(r.id)+"?"+query.Encode(), []byte(r.source))
	return []error{err}, nil
}

// fetchItems posts body to an endpoint of the index, and returns the response's array arrayName.
func (m *importer) fetchItems(ctx context.Context, endpoint string, body []byte, arrayName string, expectedCount int) ([]gjson.Result, error) {
	response, err := m.sendRequest(ctx, http.MethodPost, "/"+m.escapedIndex+endpoint, body)
	if err != nil {
		return nil, err
	}
	items := jsonvalue.View(response.Body).Get(arrayName).Array()
	if len(items) != expectedCount {
		return nil, fmt.Errorf("the %s response has %d items, expected %d", endpoint, len(items), expectedCount)
	}
	return items, nil
}

func newItemError(statusCode int, failure gjson.Result) error {
	return &client.StatusError{StatusCode: statusCode, Type: failure.Get("type").Str, Reason: failure.Get("reason").Str, Index: failure.Get("index").Str, SeqNo: failure.Get("seq_no").Str}
}
