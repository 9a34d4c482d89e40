package endpoints

import (
	"fmt"
	"time"
)

// policyScenario changes one snapshot policy, which is never due. Its token is in the description.
type policyScenario struct {
	policy register
	path   string
}

func newPolicyScenario(roundNumber int) *policyScenario {
	name := fmt.Sprint("policy-", roundNumber)
	return &policyScenario{policy: register{name: name}, path: "/_plugins/_sm/policies/" + name}
}

func (s *policyScenario) listWorkloads() []workload {
	return []workload{{2, 80 * time.Millisecond, []action{s.putPolicy, s.putPolicy, s.getPolicy, s.listPolicies, s.usePolicy, s.usePolicy, s.deletePolicy}}}
}

func isPresent(state *int64) bool { return *state != 0 }

func (s *policyScenario) putPolicy(w *worker) {
	token, isCreation := w.newToken(), w.random.IntN(3) > 0
	r := w.send(map[bool]string{true: "POST ", false: "PUT "}[isCreation]+s.path, fmt.Sprintf(`{"description": "%d", "snapshot_config": {"repository": "backups"},
		"creation": {"schedule": {"cron": {"expression": "0 0 1 %d *"}}}}`, token, time.Now().AddDate(0, 6, 0).Month()))
	success, refusal := "200", resourceMissing
	if isCreation {
		success, refusal = "201", versionConflict
	}
	if r.expectOutcome(success, refusal) {
		r.assertTrue(r.Get("sm_policy.description").Int() == token, "the policy of the request")
		s.policy.recordClaim(r, func(state *int64) bool { return isPresent(state) != isCreation && storeToken(token)(state) })
	} else if !r.isRefused() {
		s.policy.recordClaim(r, func(state *int64) bool { return isPresent(state) == isCreation })
	}
}

func (s *policyScenario) getPolicy(w *worker) {
	r := w.send("GET "+s.path, "")
	recordRead(&s.policy, r, r.Get("sm_policy.description").Int(), resourceMissing)
}

func (s *policyScenario) listPolicies(w *worker) {
	if r := w.send("GET /_plugins/_sm/policies", ""); r.expectOutcome("200") {
		s.policy.recordClaim(r, expectToken(r.Get(`policies.#(sm_policy.name=="`+s.policy.name+`").sm_policy.description`).Int()))
	}
}

func (s *policyScenario) usePolicy(w *worker) {
	r := w.send(drawElement(w.random, "GET "+s.path+"/_explain", "POST "+s.path+"/_start", "POST "+s.path+"/_stop"), "")
	if exists := r.expectOutcome("200", resourceMissing); !r.isRefused() {
		s.policy.recordClaim(r, func(state *int64) bool { return isPresent(state) == exists })
	}
}

func (s *policyScenario) deletePolicy(w *worker) {
	recordDeletion(&s.policy, w.send("DELETE "+s.path, ""), resourceMissing)
}

func (s *policyScenario) finishRound(w *worker) {
	s.deletePolicy(w)
	s.policy.assertLinearizable(w.t)
}
