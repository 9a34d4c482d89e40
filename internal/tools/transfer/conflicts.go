package transfer

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/tidwall/gjson"

	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/tools/client"
)

// minTimestampVersion is below the current Unix time in seconds, and above any plausible count of a document's writes.
// The export lines of two indices can be ordered by such versions.
const minTimestampVersion = 1 << 30

// classifyConflicts reads the stored documents, so that no line with other content is dropped silently. It returns the
// merges that are to be sent again as writes with an external version.
func (m *importer) classifyConflicts(ctx context.Context, conflicts []record) (resent []record, err error) {
	var documents []gjson.Result
	fetchDocuments := func(records []record) error {
		body := []byte(`{"docs":[`)
		for _, r := range records {
			body = append(r.appendIdentity(jsonvalue.AppendSeparator(body)), '}')
		}
		items, err := m.fetchItems(ctx, "/_mget", append(body, "]}"...), "docs", len(records))
		for _, stored := range items {
			if failure := stored.Get("error"); failure.Get("type").Str == "illegal_argument_exception" {
				return newItemError(http.StatusBadRequest, failure)
			} else if failure.Get("type").Str == "security_exception" {
				return newItemError(http.StatusForbidden, failure)
			} else if failure.Exists() {
				return fmt.Errorf("_mget item failed: %s", failure.Raw)
			}
		}
		documents = append(documents, items...)
		return err
	}
	for len(documents) < len(conflicts) && err == nil {
		err = m.retryOperation(ctx, func() error { return m.requestSize.sendPrefix(conflicts[len(documents):], fetchDocuments) })
	}
	// The stored documents can exceed the limit of one result, whatever the size of the lines.
	if status := client.GetStatusCode(err); len(conflicts) > 1 && (status == http.StatusBadRequest || status == http.StatusRequestEntityTooLarge) {
		if resent, err = m.classifyConflicts(ctx, conflicts[:len(conflicts)/2]); err != nil {
			return nil, err
		}
		others, err := m.classifyConflicts(ctx, conflicts[len(conflicts)/2:])
		return append(resent, others...), err
	}
	if client.GetStatusCode(err) == http.StatusForbidden { // The role create allows no read.
		for _, r := range conflicts {
			if r.kind == kindSalvaged {
				m.rejectLine(r.lineNumber, errors.New("the line may conflict with a later write; repeat the import as a user with the role write"))
			} else {
				m.incrementCounter(&m.result.Kept)
			}
		}
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("compare with the stored documents: %w", err)
	}
	for i, stored := range documents {
		switch r := &conflicts[i]; {
		case r.isMerge && m.isOrderedByVersion(r, stored):
			r.isMerge = false
			resent = append(resent, *r)
		case r.isMerge && r.kind == kindSalvaged:
			m.classifySalvaged(r, stored)
		default:
			if err := m.classifyConflict(ctx, r, stored); err != nil {
				return nil, err
			}
		}
	}
	return resent, nil
}

// isOrderedByVersion reports whether the versions decide about a merge that the primary has not applied.
// stored is the _mget result of the record's key.
func (m *importer) isOrderedByVersion(r *record, stored gjson.Result) bool {
	if r.kind != kindRestored {
		return r.kind == kindSalvaged && m.options.PrefersHigherVersion && !r.isSuperseded
	}
	// A later write to the original index may be a late one, which was accepted because the restored record had expired.
	storedVersion := stored.Get("_version").Uint()
	isEditedLine := r.isSuperseded && stored.Get("_seq_no").Uint() == r.seqNo
	return stored.Get("found").Bool() && storedVersion < r.version && (m.options.PrefersHigherVersion || storedVersion >= minTimestampVersion || isEditedLine)
}

func (m *importer) classifySalvaged(r *record, stored gjson.Result) {
	const remedy = "to store the line instead, import it alone with --replace-existing"
	switch isFound := stored.Get("found").Bool(); {
	case !isFound && r.isDeletion, haveSameTokens(stored.Get("_source").Raw, r.source) && stored.Get("_version").Uint() >= r.version:
		m.incrementCounter(&m.result.Unchanged)
	case r.isSuperseded:
		m.incrementCounter(&m.result.Superseded)
	case !isFound:
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q was deleted, or may have been deleted or have expired, in the index or in a later copy that was imported; %s", r.id, remedy))
	default:
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q has a conflicting write with _version %d, which is kept; %s; "+
			"if clients set the versions, repeat the import with --prefer-higher-version", r.id, stored.Get("_version").Uint(), remedy))
	}
}

// classifyConflict takes the _mget result of the record's key.
func (m *importer) classifyConflict(ctx context.Context, r *record, stored gjson.Result) error {
	storedVersion := stored.Get("_version").Uint()
	isSuperseded, isUnchanged := r.hasVersion && storedVersion > r.version, haveSameTokens(stored.Get("_source").Raw, r.source)
	isFromSnapshot, otherHistory := r.kind == kindRestored, ""
	if isSuperseded && !isUnchanged && storedVersion < minTimestampVersion && (r.kind == kindPlain || r.kind == kindChange) {
		var err error
		if otherHistory, err = m.describeOtherHistory(ctx, r, stored.Get("_primary_term").Uint()); err != nil {
			return err
		}
	}
	switch isFound := stored.Get("found").Bool(); {
	case !isFound && r.isDeletion:
		m.incrementCounter(&m.result.Unchanged)
	case r.kind == kindChange && (!isFound || otherHistory == "" && isSuperseded && !isUnchanged && storedVersion < minTimestampVersion):
		m.deferChange(r)
	case !isFound && r.kind == kindSalvaged: // The deletion has the same or a higher version.
		m.incrementCounter(&m.result.Superseded)
	case !isFound && isFromSnapshot:
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q was deleted after the snapshot; to restore it, import this line with --keep-existing", r.id))
	case !isFound:
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q was deleted at the same or a higher version; to restore it, import an export line with a higher _version", r.id))
	case otherHistory != "":
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q holds a different document with _version %d, which is kept; %s and may be newer, "+
			"because internal versions start at 1 in each index; if it is, import it with --replace-existing", r.id, storedVersion, otherHistory))
	case isSuperseded:
		m.incrementCounter(&m.result.Superseded)
	case isUnchanged:
		m.incrementCounter(&m.result.Unchanged)
	case isFromSnapshot:
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q holds a different document with _version %d, which may have been written after the snapshot and is kept; "+
			"if the line is newer, import it with --replace-existing", r.id, storedVersion))
	default:
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q already holds a different document, which is kept", r.id))
	}
	return nil
}

// describeOtherHistory returns why the record's version may not be comparable with that of the stored document,
// which has storedTerm, or "" if no reason is known.
func (m *importer) describeOtherHistory(ctx context.Context, r *record, storedTerm uint64) (string, error) {
	if r.index != "" && r.index != m.options.Index {
		return fmt.Sprintf("this line is from the index %q", r.index), nil
	}
	m.restoredTermOnce.Do(func() { m.restoredTerm, m.restoredTermError = m.fetchRestoredTerm(ctx) })
	if m.restoredTerm != 0 && storedTerm <= m.restoredTerm {
		return "that document is from a snapshot, whereas this line may be from a recreated index", nil
	}
	return "", m.restoredTermError
}

// fetchRestoredTerm returns the result of State.GetRestoredTerm, or 0 from a node of an earlier release.
func (m *importer) fetchRestoredTerm(ctx context.Context) (term uint64, err error) {
	err = m.retryOperation(ctx, func() error {
		response, err := m.sendRequest(ctx, http.MethodHead, "/_syncset/export/"+m.escapedIndex, nil)
		if err == nil {
			term = gjson.Parse(response.Header.Get("X-Syncset-Restored-Term")).Uint()
		}
		return err
	})
	// An index without _source gets 400, and an earlier release has no HEAD.
	if status := client.GetStatusCode(err); err != nil && status != http.StatusBadRequest && status != http.StatusMethodNotAllowed {
		return 0, fmt.Errorf("check whether the index was restored: %w", err)
	}
	return term, nil
}
