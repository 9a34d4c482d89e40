package endpoints

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

const (
	repositoryBody  = `{"type": "fs", "settings": {"location": "backups"}}`
	snapshotMissing = "404 snapshot_missing_exception"
	restoreRefused  = "400 snapshot_restore_exception"
)

// snapshot is a complete snapshot whose contents are known. Its history has the token 1 while it exists.
type snapshot struct {
	register
	definition definition
	documents  [len(parcels)]parcelDocuments
}

// formatRestoreBody ends the protection, so that restores do not prevent most deletions.
func formatRestoreBody(newName string) string {
	return fmt.Sprintf(`{"rename_pattern": ".+", "rename_replacement": %q, "index_settings": {"deletion_protection": false}}`, newName)
}

// takeSnapshot learns the contents from a restore under another name, and claims them for the time of the snapshot.
func (s *indexScenario) takeSnapshot(w *worker) {
	taken := &snapshot{register: register{name: fmt.Sprint("snapshot-", w.newToken())}}
	path, copyName := "/_snapshot/backups/"+taken.name, "copy-of-"+taken.name
	creation := w.send("PUT "+path+"?wait_for_completion=true", s.formatRequest(`{"indices": "INDEX", "include_global_state": false}`))
	if !s.isAnswered(creation, "200", "500 snapshot_exception") {
		return
	}
	if creation.outcome != "200" {
		creation.assertTrue(strings.Contains(creation.text, "deleted"), "that only the deletion of its index fails a snapshot")
		w.send("DELETE "+path, "").expectOutcome("200")
		return
	}
	recordWrite(&taken.register, creation, 1)
	if w.send("POST "+path+"/_restore?wait_for_completion=true", formatRestoreBody(copyName)).expectOutcome("200") {
		search, mapping := w.send("POST /"+copyName+"/_search", allDocumentsQuery), w.send("GET /"+copyName+"/_mapping", "")
		w.send("DELETE /"+copyName, "").expectOutcome("200")
		if search.expectOutcome("200") && mapping.expectOutcome("200") {
			taken.definition = parseDefinition(mapping.Get("*.mappings"), mapping.Get("*.settings"))
			creation.text = search.text
			s.recordClaim(creation, func(state *indexState) bool {
				return state.isServing() && state.definition.token == taken.definition.token
			})
			for parcel := range parcels {
				taken.documents[parcel] = parseDocuments(parcel, search.Get("hits.hits").Array())
				s.recordParcel(creation, parcel, search.Get("hits.hits").Array())
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.snapshots = append(s.snapshots, taken)
		}
	}
}

// drawSnapshot returns one of the latest snapshots, which may be deleted, or nil.
func (s *indexScenario) drawSnapshot(w *worker) *snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.snapshots) == 0 {
		return nil
	}
	return drawElement(w.random, s.snapshots[max(0, len(s.snapshots)-2):]...)
}

func (s *indexScenario) restoreSnapshot(w *worker) {
	if source := s.drawSnapshot(w); source != nil {
		s.deleteIndex(w)
		s.sendRestore(w, source)
	}
}

func (s *indexScenario) restoreDuringDeletion(w *worker) {
	if source := s.drawSnapshot(w); source != nil {
		s.deleteIndex(w)
		var deletion sync.WaitGroup
		other := w.newWorker(w.random.Uint64())
		deletion.Go(func() {
			other.pauseRandomly(10 * time.Millisecond)
			source.deleteSnapshot(other)
		})
		w.pauseRandomly(10 * time.Millisecond)
		s.sendRestore(w, source)
		deletion.Wait()
	}
}

// sendRestore does not wait for the data, so the other workers use the index meanwhile.
func (s *indexScenario) sendRestore(w *worker, source *snapshot) {
	r := w.send("POST /_snapshot/backups/"+source.name+"/_restore", formatRestoreBody(s.name))
	switch r.expectOutcome("200", snapshotMissing, restoreRefused, "400 resource_already_exists_exception"); {
	case r.isRefused():
	case r.outcome == snapshotMissing:
		source.recordClaim(r, expectToken(0))
	case r.outcome != "200":
		s.recordClaim(r, (*indexState).isListed)
	default:
		source.recordClaim(r, expectToken(1))
		for parcel, h := range s.histories {
			h.recordClaim(r, func(state *indexState) bool { return state.createIndex(source.definition, source.documents[parcel]) })
		}
	}
}

func (x *snapshot) deleteSnapshot(w *worker) {
	recordDeletion(&x.register, w.send("DELETE /_snapshot/backups/"+x.name, ""), snapshotMissing)
}

func (s *indexScenario) getSnapshot(w *worker) {
	if source := s.drawSnapshot(w); source != nil {
		r := w.send("GET /_snapshot/backups/"+source.name+drawElement(w.random, "", "/_status"), "")
		recordRead(&source.register, r, r.Get("snapshots.#").Int(), snapshotMissing)
		r.assertTrue(r.outcome != "200" || r.Get("snapshots.0.state").Str == "SUCCESS", "the state SUCCESS")
	}
}

func (s *indexScenario) finishSnapshots(w *worker) {
	for _, taken := range s.snapshots {
		taken.deleteSnapshot(w)
		taken.assertLinearizable(w.t)
	}
}
