package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"syncset/internal/core/document"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/tools/client"
)

// fitsInBulk reports whether a _bulk line preserves the document and keeps the request small.
func (r *record) fitsInBulk() bool {
	return len(r.source) <= maxBatchSize && !strings.ContainsAny(r.source, "\r\n")
}

// getVersion returns the external version to send. Unlike a create, a write with a version conflicts with a tombstone.
func (r *record) getVersion() string {
	return cmp.Or(r.version, "1")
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
	if len(pending) == 0 {
		return nil, nil
	}
	err = m.retryOperation(ctx, func() error {
		results, err := send(ctx, pending)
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
			case client.GetStatusCode(result) == http.StatusConflict && m.options.KeepsExisting:
				m.incrementCounter(&m.result.Kept)
			case client.GetStatusCode(result) == http.StatusConflict:
				conflicts = append(conflicts, pending[i])
			case affectsAllDocuments(result):
				return result
			default:
				m.rejectLine(pending[i].lineNumber, result)
			}
		}
		pending = unfinished
		return err
	})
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
	statusError, _ := errors.AsType[*client.StatusError](err)
	return statusError.Type == "invalid_index_name_exception" ||
		slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound}, statusError.StatusCode)
}

func (o *ImportOptions) selectOperation() (action, versionType string) {
	switch {
	case o.KeepsExisting:
		return "create", "force"
	case o.ReplacesExisting:
		return "index", "force"
	default:
		return "index", "external"
	}
}

func (m *importer) sendBulk(ctx context.Context, records []record) ([]error, error) {
	var body []byte
	action, versionType := m.options.selectOperation()
	for _, r := range records {
		body = r.appendIdentity(fmt.Appendf(body, `{%q:`, action))
		body = fmt.Appendf(body, `,"version_type":%q,"version":%s`, versionType, r.getVersion())
		if r.maxPrimaryTerm != 0 && versionType == "external" {
			body = jsonvalue.AppendUint(body, `,"max_primary_term":`, r.maxPrimaryTerm)
		}
		body = append(append(append(body, "}}\n"...), r.source...), '\n')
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
	action, versionType := m.options.selectOperation()
	query := url.Values{"op_type": {action}, "version_type": {versionType}, "version": {r.getVersion()}}
	if r.maxPrimaryTerm != 0 && versionType == "external" {
		query.Set("max_primary_term", fmt.Sprint(r.maxPrimaryTerm))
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
	return &client.StatusError{StatusCode: statusCode, Type: failure.Get("type").Str, Reason: failure.Get("reason").Str}
}

// classifyConflicts reads the stored documents, so that no line with other content is dropped silently.
func (m *importer) classifyConflicts(ctx context.Context, conflicts []record) error {
	if len(conflicts) == 0 {
		return nil
	}
	body := []byte(`{"docs":[`)
	for _, r := range conflicts {
		body = append(r.appendIdentity(jsonvalue.AppendSeparator(body)), '}')
	}
	body = append(body, "]}"...)
	var documents []gjson.Result
	err := m.retryOperation(ctx, func() (err error) {
		documents, err = m.fetchItems(ctx, "/_mget", body, "docs", len(conflicts))
		for _, stored := range documents {
			if failure := stored.Get("error"); failure.Get("type").Str == "illegal_argument_exception" {
				return newItemError(http.StatusBadRequest, failure)
			} else if failure.Exists() {
				return fmt.Errorf("_mget item failed: %s", failure.Raw)
			}
		}
		return err
	})
	// The stored documents can exceed the limit of one result, whatever the size of the lines.
	if status := client.GetStatusCode(err); len(conflicts) > 1 && (status == http.StatusBadRequest || status == http.StatusRequestEntityTooLarge) {
		if err := m.classifyConflicts(ctx, conflicts[:len(conflicts)/2]); err != nil {
			return err
		}
		return m.classifyConflicts(ctx, conflicts[len(conflicts)/2:])
	}
	if err != nil {
		return fmt.Errorf("compare with the stored documents: %w", err)
	}
	for i, stored := range documents {
		r, storedVersion := conflicts[i], stored.Get("_version").Uint()
		isSuperseded, isUnchanged := r.version != "" && storedVersion > gjson.Parse(r.version).Uint(), haveSameTokens(stored.Get("_source").Raw, r.source)
		switch {
		case !stored.Get("found").Bool():
			m.rejectLine(r.lineNumber, fmt.Errorf("id %q was deleted at the same or a higher version; to restore it, import an export line with a higher _version", r.id))
		case isSuperseded && !isUnchanged && r.index != "" && r.index != m.options.Index && storedVersion < document.MinTimestampVersion:
			m.rejectLine(r.lineNumber, fmt.Errorf("id %q holds a different document with _version %d, which is kept; this line is from the index %q and may be newer, "+
				"because internal versions start at 1 in each index; if it is, import it with --replace-existing", r.id, storedVersion, r.index))
		case isSuperseded:
			m.incrementCounter(&m.result.Superseded)
		case isUnchanged:
			m.incrementCounter(&m.result.Unchanged)
		default:
			m.rejectLine(r.lineNumber, fmt.Errorf("id %q already holds a different document, which is kept", r.id))
		}
	}
	return nil
}
