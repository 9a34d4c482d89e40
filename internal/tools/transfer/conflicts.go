package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/tools/client"
)

// classifyConflicts counts or rejects the lines that the primary has not stored, and writes nothing. It reads the
// stored documents, so that no line with other content is dropped silently.
func (m *importer) classifyConflicts(ctx context.Context, conflicts []record) (err error) {
	var documents []gjson.Result
	fetchDocuments := func(records []record) error {
		body := []byte(`{"docs":[`)
		for _, r := range records {
			body = append(jsonvalue.AppendString(r.appendIdentity(jsonvalue.AppendSeparator(body)), `,"_index":`, m.getTargetIndex(&r)), '}')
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
		if err = m.classifyConflicts(ctx, conflicts[:len(conflicts)/2]); err != nil {
			return err
		}
		return m.classifyConflicts(ctx, conflicts[len(conflicts)/2:])
	}
	if client.GetStatusCode(err) == http.StatusForbidden { // The role create allows no read.
		for _, r := range conflicts {
			if r.kind == kindSalvaged {
				m.rejectLine(r.lineNumber, errors.New("the line may conflict with a later write; repeat the import as a user with the role write"))
			} else {
				m.incrementCounter(&m.result.Kept)
			}
		}
		return nil
	}
	if err != nil {
		return fmt.Errorf("compare with the stored documents: %w", err)
	}
	for i, stored := range documents {
		if r := &conflicts[i]; r.kind == kindSalvaged || r.kind == kindRestored {
			m.classifyMerge(r, stored)
		} else if err := m.classifyConflict(ctx, r, stored); err != nil {
			return err
		}
	}
	return nil
}

func (m *importer) getTargetIndex(r *record) string {
	return cmp.Or(r.targetIndex, m.options.Index)
}

// classifyMerge takes the _mget result of the key of a salvaged or restored line. That result hides tombstones, so
// only the primary's answer shows that a deletion is not needed.
func (m *importer) classifyMerge(r *record, stored gjson.Result) {
	const remedy = "to store the line instead, import it alone with --replace-existing"
	isFound, storedVersion := stored.Get("found").Bool(), stored.Get("_version").Uint()
	switch {
	case isFound && m.options.KeepsExisting:
		m.incrementCounter(&m.result.Kept)
	case !isFound && r.isDeletion && r.isSuperseded, haveSameTokens(stored.Get("_source").Raw, r.source) && storedVersion >= r.version:
		m.incrementCounter(&m.result.Unchanged)
	case r.isSuperseded && (r.kind == kindSalvaged || isFound && storedVersion > r.version):
		m.incrementCounter(&m.result.Superseded)
	case !isFound && r.isDeletion:
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q has no document, but no tombstone with this deletion's _version either, so a late write could create it; "+
			"to store the tombstone, repeat the import with --prefer-higher-version", r.id))
	case !isFound && r.kind == kindRestored:
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q was deleted after the snapshot, or may have been; to restore it, import this line with --keep-existing", r.id))
	case !isFound:
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q was deleted, or may have been deleted or have expired, in the index or in a later copy that was imported; %s", r.id, remedy))
	case m.options.PrefersHigherVersion || r.kind == kindRestored:
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q has a conflicting write with _version %d, which is kept, because the versions do not show which is newer; %s", r.id, storedVersion, remedy))
	default:
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q has a conflicting write with _version %d, which is kept; %s; "+
			"if clients set the versions, repeat the import with --prefer-higher-version", r.id, storedVersion, remedy))
	}
}

// classifyConflict takes the _mget result of the key of a plain line or of a change.
func (m *importer) classifyConflict(ctx context.Context, r *record, stored gjson.Result) error {
	storedVersion := stored.Get("_version").Uint()
	isSuperseded, isUnchanged := r.hasVersion && storedVersion > r.version, haveSameTokens(stored.Get("_source").Raw, r.source)
	// The option lets a tombstone supersede such a line. It proves nothing about a document from another index.
	isOrderedByVersion := r.kind == kindPlain && r.hasVersion && m.options.PrefersHigherVersion
	isInDoubt, otherHistory := isSuperseded && !isUnchanged && (storedVersion < protocol.MinTimestampVersion || r.wasVersionLowered), ""
	if isInDoubt {
		var err error
		if otherHistory, err = m.describeOtherHistory(ctx, r, stored.Get("_primary_term").Uint()); err != nil {
			return err
		}
	}
	switch isFound := stored.Get("found").Bool(); {
	case !isFound && r.isDeletion:
		m.incrementCounter(&m.result.Unchanged)
	case r.kind == kindChange && (!isFound || otherHistory == "" && isInDoubt):
		m.deferChange(r)
	case !isFound && (isOrderedByVersion || r.version >= protocol.MinTimestampVersion):
		m.incrementCounter(&m.result.Superseded)
	case !isFound:
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q was deleted at the same or a higher version; to restore it, import an export line with a higher _version", r.id))
	case otherHistory != "":
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q holds a different document with _version %d, which is kept; %s and may be newer, "+
			"because internal versions start at 1 in each index; if it is, import it with --replace-existing", r.id, storedVersion, otherHistory))
	case isSuperseded:
		m.incrementCounter(&m.result.Superseded)
	case isUnchanged:
		m.incrementCounter(&m.result.Unchanged)
	default:
		m.rejectLine(r.lineNumber, fmt.Errorf("id %q already holds a different document, which is kept", r.id))
	}
	return nil
}

// describeOtherHistory returns why the record's version may not be comparable with that of the stored document,
// which has storedTerm, or "" if no reason is known.
func (m *importer) describeOtherHistory(ctx context.Context, r *record, storedTerm uint64) (string, error) {
	if r.index != "" && r.index != m.options.Index && r.index != r.targetIndex {
		return fmt.Sprintf("this line is from the index %q", r.index), nil
	}
	restoredTerm, err := m.fetchRestoredTerm(ctx, m.getTargetIndex(r))
	if restoredTerm != 0 && storedTerm <= restoredTerm {
		return "that document is from a snapshot, whereas this line may be from a recreated index", nil
	}
	return "", err
}

// fetchRestoredTerm returns the result of State.GetRestoredTerm, or 0 from a node of an earlier release.
func (m *importer) fetchRestoredTerm(ctx context.Context, index string) (term uint64, err error) {
	if cached, isCached := m.restoredTerms.Load(index); isCached {
		return cached.(uint64), nil
	}
	err = m.retryOperation(ctx, func() error {
		response, err := m.sendRequest(ctx, http.MethodHead, "/_syncset/export/"+url.PathEscape(index), nil)
		if err == nil {
			term = gjson.Parse(response.Header.Get("X-Syncset-Restored-Term")).Uint()
		}
		return err
	})
	// An index without _source gets 400, and an earlier release has no HEAD.
	if status := client.GetStatusCode(err); err != nil && status != http.StatusBadRequest && status != http.StatusMethodNotAllowed {
		return 0, fmt.Errorf("check whether the index was restored: %w", err)
	}
	m.restoredTerms.Store(index, term)
	return term, nil
}
