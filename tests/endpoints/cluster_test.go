package endpoints

import (
	"fmt"
	"strings"
	"time"
)

const repositoryMissing = "404 repository_missing_exception"

// constantAnswers do not depend on the changes. path is a gjson path whose value must be expected. Without a path,
// the response must contain expected.
var constantAnswers = []struct{ requestLine, outcome, path, expected string }{
	{"GET /", "200", "version.number", "3.5.0"},
	{"OPTIONS /", "200", "", ""},
	{"GET /_syncset/live", "200", "live", "true"},
	{"GET /_syncset/ready", "200", "ready", "true"},
	{"GET /_syncset/in_sync", "200", "in_sync", "true"},
	{"GET /_cluster/health", "200", "number_of_nodes", "4"},
	{"GET /_nodes/http", "200", "cluster_name", "syncset"},
	{"GET /_cat/health?format=json", "200", `0.node\.total`, "4"},
	{"GET /_cat/nodes?format=json", "200", "#", "4"},
	{"GET /_cat/cluster_manager?format=json", "200", "0.node", "controller0"},
	{"GET /_cat/master?format=json", "200", "0.node", "controller0"},
	{"GET /_cat/indices?v", "200", "", "docs.count"},
	{"GET /_cat/shards?v", "200", "", "prirep"},
	{"GET /_cat/recovery?v", "200", "", "index"},
	{"GET /_count", "200", "_shards.failed", "0"},
	{"GET /_syncset/nodes", "200", "controllers.0.name", "controller0"},
	{"GET /_syncset/status", "200", "nodes.#", "4"},
	{"GET /_syncset/ui", "200", "", "<html"},
	{"GET /_syncset/ui/summary", "200", "nodes.#", "4"},
	{"GET /_syncset/debug/pprof/goroutine?debug=1", "200", "", "goroutine profile"},
	{"GET /metrics", "200", "", "syncset_"},
	{"GET /_snapshot/backups/_all", "200", "", `"snapshots"`},
	{"GET /_cat/repositories?format=json", "200", `#(id=="backups").type`, "fs"},
	{"GET /_cat/snapshots/backups?v", "200", "", "status"},
	{"GET /_snapshot/_status", "200", "", `"snapshots"`},
	{"POST /_snapshot/backups/_verify", "200", "", `"node0"`},
	{"POST /_snapshot/backups/_cleanup", "200", "", "deleted_bytes"},
}

// clusterScenario changes a cluster setting, a second repository and the drain of a node, and reads the diagnostics.
type clusterScenario struct {
	setting, repository register
}

// newClusterScenario first stores the setting, which forbids writes to create the indices named manual-*.
func newClusterScenario(w *worker, roundNumber int) *clusterScenario {
	s := &clusterScenario{setting: register{name: "action.auto_create_index"}, repository: register{name: fmt.Sprint("repository-", roundNumber)}}
	s.putSetting(w)
	return s
}

func (s *clusterScenario) listWorkloads() []workload {
	var checks []action
	for _, answer := range constantAnswers {
		checks = append(checks, func(w *worker) {
			if r := w.send(answer.requestLine, ""); r.expectOutcome(answer.outcome) && answer.path == "" {
				r.assertTrue(strings.Contains(r.text, answer.expected), "the text %q", answer.expected)
			} else if !r.isRefused() {
				r.assertTrue(r.Get(answer.path).String() == answer.expected, "%s=%s", answer.path, answer.expected)
			}
		})
	}
	return []workload{
		{2, 30 * time.Millisecond, checks},
		{2, 60 * time.Millisecond, []action{s.putSetting, s.getSetting, s.putRepository, s.getRepository, s.deleteRepository}},
		{1, 200 * time.Millisecond, []action{drainNode, sendOperatorCommands}},
	}
}

func (s *clusterScenario) putSetting(w *worker) {
	token := w.newToken()
	recordWrite(&s.setting, w.send("PUT /_cluster/settings", fmt.Sprintf(`{"persistent": {"action.auto_create_index": "-%d,+automatic-*"}}`, token)), token)
}

func (s *clusterScenario) getSetting(w *worker) {
	r, token := w.send("GET /_cluster/settings", ""), int64(0)
	_, _ = fmt.Sscanf(r.Get("persistent.action.auto_create_index").Str, "-%d", &token) // No state has the token zero.
	if r.expectOutcome("200") {
		s.setting.recordClaim(r, expectToken(token))
	}
}

func (s *clusterScenario) putRepository(w *worker) {
	token := w.newToken()
	body := fmt.Sprintf(`{"type": "fs", "settings": {"location": "other", "max_restore_bytes_per_sec": "%dmb"}}`, token)
	recordWrite(&s.repository, w.send("PUT /_snapshot/"+s.repository.name, body), token)
	w.send("PUT /_snapshot/backups", repositoryBody).expectOutcome("200") // An unchanged definition disturbs no snapshot.
}

func (s *clusterScenario) getRepository(w *worker) {
	r, token := w.send("GET /_snapshot/"+s.repository.name, ""), int64(0)
	_, _ = fmt.Sscanf(r.Get("*.settings.max_restore_bytes_per_sec").Str, "%dmb", &token) // A missing repository leaves zero.
	recordRead(&s.repository, r, token, repositoryMissing)
}

func (s *clusterScenario) deleteRepository(w *worker) {
	recordDeletion(&s.repository, w.send("DELETE /_snapshot/"+s.repository.name, ""), repositoryMissing)
}

// drainNode makes copies move and primaries change under the other requests.
func drainNode(w *worker) {
	name := drawElement(w.random, w.cluster.GetNodes()...).Name
	for _, method := range []string{"PUT", "DELETE"} {
		change := w.sendToNode(method+" /_syncset/nodes/"+name+"/drain", "")
		if status := w.send("GET /_syncset/status", ""); change.expectOutcome("200") && status.expectOutcome("200") {
			status.assertTrue(status.Get(`nodes.#(name=="`+name+`").is_draining`).Bool() == (method == "PUT"), "the effect of %s", change.request)
		}
		w.pauseRandomly(300 * time.Millisecond)
	}
}

// sendOperatorCommands sends those that change nothing in a healthy cluster, or that it must refuse.
func sendOperatorCommands(w *worker) {
	index := "operator-target"
	w.send("PUT /"+index, `{"settings": {"number_of_shards": 1}}`).expectOutcome("200")
	w.sendToNode("POST /_syncset/finalize_upgrade", "").expectOutcome("200")
	w.sendToNode("DELETE /_syncset/nodes/node0", "").expectOutcome(invalidRequest)
	w.sendToNode("POST /_syncset/controllers?address="+w.cluster.GetControllers()[0].ListenAddress, "").expectOutcome("200")
	w.sendToNode("DELETE /_syncset/controllers/absent", "").expectOutcome(resourceMissing)
	w.sendToNode("POST /_syncset/shards/"+index+"/0/promote?node=node0&accept_data_loss=true", "").expectOutcome(invalidRequest)
	w.sendToNode("DELETE /_syncset/shards/"+index+"/0/kept_copies", "").expectOutcome("200")
	w.sendToNode("DELETE /_syncset/quarantine?shard_id=0", "").expectOutcome(invalidRequest)
	w.sendToNode("DELETE /_syncset/quarantine", "").expectOutcome("200")
	w.send("DELETE /"+index, "").expectOutcome("200")
}

func (s *clusterScenario) finishRound(w *worker) {
	s.deleteRepository(w)
	s.setting.assertLinearizable(w.t)
	s.repository.assertLinearizable(w.t)
}
