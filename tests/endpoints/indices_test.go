package endpoints

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/gjson"

	"syncset/tests/testcluster"
)

const (
	shardCount = 3
	// shardSetting is in every request that can define the index, because the default follows the drains.
	shardSetting = `"number_of_shards": 3`
)

// parcels are routing values on different shards.
var parcels = [...]string{"P1", "P2"}

// indexScenario uses one index name, with its template and snapshots. Each parcel has its own history, because no
// request is atomic over shards. Requests about the whole index are in every history.
type indexScenario struct {
	name      string
	histories [len(parcels)]*history[indexState]

	mutex     sync.Mutex
	snapshots []*snapshot
}

func newIndexScenario(name string, isCreatedByWrites bool) *indexScenario {
	s := &indexScenario{name: name + "-index"}
	for i, parcel := range parcels {
		s.histories[i] = newIndexHistory(s.name+"/"+parcel, isCreatedByWrites)
	}
	return s
}

func (s *indexScenario) listWorkloads() []workload {
	return []workload{
		{2, 4 * time.Millisecond, []action{s.writeDocument, s.writeDocument, s.writeGroup, s.writeGroup, s.writeGeneratedID}},
		{2, 4 * time.Millisecond, []action{s.getDocument, s.getParcel, s.searchIndex, s.countDocument, s.searchHistory, s.scrollIndex, s.exportShard, s.readFeed}},
		{2, 100 * time.Millisecond, []action{s.createIndex, s.createIndex, s.deleteIndex, s.changeProtection, s.changeMapping, s.changeTemplate}},
		{1, 10 * time.Millisecond, []action{s.getDefinition, s.getDefinition, s.getTemplate, s.getStatistics, s.refreshIndex}},
		{1, 200 * time.Millisecond, []action{s.visitAllCopies}},
		{1, 20 * time.Millisecond, []action{s.takeSnapshot}},
		{2, 150 * time.Millisecond, []action{s.restoreSnapshot, s.restoreSnapshot, s.restoreDuringDeletion, s.getSnapshot}},
	}
}

// formatRequest replaces INDEX by the index's name.
func (s *indexScenario) formatRequest(format string, arguments ...any) string {
	return strings.ReplaceAll(fmt.Sprintf(format, arguments...), "INDEX", s.name)
}

func (s *indexScenario) recordClaim(r response, apply transition[indexState]) {
	for _, h := range s.histories {
		h.recordClaim(r, apply)
	}
}

// isAnswered records a missing index, and reports whether the response has one of outcomes.
func (s *indexScenario) isAnswered(r response, outcomes ...string) bool {
	if r.expectOutcome(append([]string{indexMissing}, outcomes...)...) {
		s.recordClaim(r, (*indexState).isMissing)
	}
	return slices.Contains(outcomes, r.outcome)
}

func parseDefinition(mappings, settings gjson.Result) definition {
	return definition{mappings.Get("_meta.token").Int(), mappings.Get("_routing.required").Bool(), settings.Get("index.deletion_protection").Bool()}
}

func (s *indexScenario) createIndex(w *worker) {
	r := w.send(s.formatRequest("PUT /INDEX"), `{"settings": {`+shardSetting+`}}`)
	if r.expectOutcome("200", "400 resource_already_exists_exception") {
		s.recordClaim(r, func(state *indexState) bool { return state.createIndex(state.template, parcelDocuments{}) })
	} else if !r.isRefused() {
		s.recordClaim(r, (*indexState).isListed)
	}
}

func isProtected(state *indexState) bool {
	return state.phase == phaseOpen && state.definition.isProtected
}

func (s *indexScenario) deleteIndex(w *worker) {
	switch r := w.send(s.formatRequest("DELETE /INDEX"), ""); {
	case !s.isAnswered(r, "200", invalidRequest):
	case r.outcome == invalidRequest:
		s.recordClaim(r, isProtected)
	default:
		s.recordClaim(r, func(state *indexState) bool { return state.startDeletion(r.returnTime) })
	}
}

func (s *indexScenario) changeProtection(w *worker) {
	s.setProtection(w, w.random.IntN(4) == 0)
}

func (s *indexScenario) setProtection(w *worker, isProtected bool) {
	r := w.send(s.formatRequest("PUT /INDEX/_settings"), fmt.Sprintf(`{"deletion_protection": %v, "number_of_replicas": %d}`, isProtected, 1+w.random.IntN(2)))
	if s.isAnswered(r, "200") {
		s.recordClaim(r, func(state *indexState) bool {
			state.definition.isProtected = isProtected
			return state.phase == phaseOpen
		})
	}
}

func (s *indexScenario) changeMapping(w *worker) {
	token := w.newToken()
	if r := w.send(s.formatRequest("PUT /INDEX/_mapping"), fmt.Sprintf(`{"_meta": {"token": %d}}`, token)); s.isAnswered(r, "200") {
		s.recordClaim(r, func(state *indexState) bool {
			state.definition.token = token
			return state.phase == phaseOpen
		})
	}
}

func (s *indexScenario) getDefinition(w *worker) {
	variant := w.random.IntN(4)
	r := w.send(s.formatRequest("%s", []string{"GET /INDEX", "GET /INDEX/_mapping", "GET /INDEX/_settings", "GET /_cluster/state/metadata/INDEX"}[variant]), "")
	mappings, settings := r.Get(s.name+".mappings"), r.Get(s.name+".settings")
	if variant == 3 {
		r, mappings, settings = r.allowStaleState(), r.Get("metadata.indices.*.mappings._doc"), r.Get("metadata.indices.*.settings")
	}
	if actual := parseDefinition(mappings, settings); s.isAnswered(r, "200") {
		r.assertTrue(mappings.Exists() || settings.Exists(), "mappings or settings")
		s.recordClaim(r, func(state *indexState) bool {
			return state.isListed() && (!settings.Exists() || actual.isProtected == state.definition.isProtected) &&
				(!mappings.Exists() || actual.token == state.definition.token && actual.isRoutingRequired == state.definition.isRoutingRequired)
		})
	}
}

func (s *indexScenario) changeTemplate(w *worker) {
	if w.random.IntN(4) == 0 {
		s.deleteTemplate(w)
		return
	}
	template := definition{w.newToken(), w.random.IntN(3) > 0, w.random.IntN(8) == 0}
	r := w.send(s.formatRequest("PUT /_index_template/INDEX"), s.formatRequest(`{"index_patterns": ["INDEX"], "template": {
		"settings": {%s, "deletion_protection": %v}, "mappings": {"_meta": {"token": %d}, "_routing": {"required": %v}}}}`,
		shardSetting, template.isProtected, template.token, template.isRoutingRequired))
	if r.expectOutcome("200") {
		s.recordClaim(r, storeTemplate(template))
	}
}

func storeTemplate(template definition) transition[indexState] {
	return func(state *indexState) bool {
		state.template = template
		return true
	}
}

func (s *indexScenario) deleteTemplate(w *worker) {
	if r := w.send(s.formatRequest("DELETE /_index_template/INDEX"), ""); r.expectOutcome("200", "404 index_template_missing_exception") {
		s.recordClaim(r, storeTemplate(definition{}))
	} else if !r.isRefused() {
		s.recordClaim(r, func(state *indexState) bool { return state.template == definition{} })
	}
}

func (s *indexScenario) getTemplate(w *worker) {
	r := w.send(s.formatRequest("GET /_index_template/INDEX"), "")
	template := r.Get("index_templates.0.index_template.template")
	actual := parseDefinition(template.Get("mappings"), template.Get("settings"))
	if r.expectOutcome("200", resourceMissing); !r.isRefused() {
		s.recordClaim(r, func(state *indexState) bool { return state.template == actual })
	}
}

func (s *indexScenario) getStatistics(w *worker) {
	table := drawElement(w.random, "indices", "shards", "recovery")
	r := w.send(s.formatRequest("GET /_cat/%s/INDEX?format=json", table), "").allowStaleState()
	if s.isAnswered(r, "200") {
		s.recordClaim(r, (*indexState).isListed)
		r.assertTrue(table != "indices" || r.Get("#.index").Raw == `["`+s.name+`"]`, "one row")
	}
	r = w.send(s.formatRequest("GET /_cluster/health/INDEX*?level=indices"), "").allowStaleState()
	if isListed := r.Get("indices." + s.name).Exists(); r.expectOutcome("200") {
		s.recordClaim(r, func(state *indexState) bool { return state.isListed() == isListed })
	}
}

func (s *indexScenario) refreshIndex(w *worker) {
	if r := w.send(s.formatRequest("POST /INDEX/_refresh"), "").allowStaleState(); s.isAnswered(r, "200") {
		s.recordClaim(r, (*indexState).isServing)
	}
}

func (s *indexScenario) visitAllCopies(w *worker) {
	r := w.send(s.formatRequest("%s", drawElement(w.random, "POST /INDEX/_forcemerge", "POST /INDEX/_forcemerge?flush=false", "POST /_syncset/verify/INDEX")), "")
	if s.isAnswered(r, "200") {
		s.recordClaim(r.allowStaleState(), (*indexState).isServing)
		r.assertTrue(r.Get("differences.#").Int() == 0, "equal copies")
	}
}

func (s *indexScenario) finishRound(w *worker) {
	// An accepted restore must finish, whatever happened to its snapshot.
	testcluster.WaitUntil(w.t, func(context.Context) error {
		if r := w.send(s.formatRequest("GET /INDEX/_count"), ""); r.isRefused() {
			return errors.New(r.describe())
		}
		return nil
	})
	s.searchIndex(w)
	s.getDefinition(w)
	s.deleteTemplate(w)
	s.setProtection(w, false)
	s.deleteIndex(w)
	for _, h := range s.histories {
		h.assertLinearizable(w.t)
	}
	s.finishSnapshots(w)
}
