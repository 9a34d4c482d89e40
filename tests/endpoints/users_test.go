package endpoints

import (
	"context"
	"encoding/base32"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/tools/client"
	"syncset/tests/testcluster"
)

const unauthorized = "401 security_exception"

// userScenario changes one user. A token selects the user's password and grants together.
type userScenario struct {
	user register
	// latestToken is that of the last change that was started.
	latestToken atomic.Int64
	// pendingChanges has the start time of each change that is in progress or has an unknown outcome, by a token.
	pendingChanges sync.Map
}

func (s *userScenario) sendChange(w *worker, requestLine, body string) response {
	token := w.newToken()
	s.pendingChanges.Store(token, time.Since(w.startTime))
	r := w.sendToNode(requestLine, body)
	if r.outcome != outcomeUnknown {
		s.pendingChanges.Delete(token)
	}
	return r
}

// getAppliedTime returns a time before which every live node has applied all changes.
func (s *userScenario) getAppliedTime(w *worker) time.Duration {
	appliedTime := time.Since(w.startTime)
	s.pendingChanges.Range(func(_, startTime any) bool {
		appliedTime = min(appliedTime, startTime.(time.Duration))
		return true
	})
	return appliedTime
}

func newUserScenario(roundNumber int) *userScenario {
	return &userScenario{user: register{name: fmt.Sprint("user-", roundNumber)}}
}

func (s *userScenario) listWorkloads() []workload {
	return []workload{
		{2, 200 * time.Millisecond, []action{s.putUser, s.putUser, s.putUser, s.deleteUser}},
		{2, 20 * time.Millisecond, []action{s.logIn, s.logIn, s.listUsers}},
	}
}

// formatPassword mostly gives the form of a generated password, because the others take a bcrypt comparison.
func formatPassword(token int64) string {
	if token%16 == 0 {
		return fmt.Sprint("chosen password ", token)
	}
	return "ssk_" + base32.StdEncoding.EncodeToString(fmt.Appendf(nil, "%020d", token))
}

func (s *userScenario) putUser(w *worker) {
	token := w.newToken()
	s.latestToken.Store(token)
	path, body := "/"+s.user.name, fmt.Sprintf(`{"password": %q, "grants": ["read:granted-%d"]}`, formatPassword(token), token)
	if w.random.IntN(2) == 0 {
		path, body = "", fmt.Sprintf(`{%q: %s}`, s.user.name, body)
	}
	recordWrite(&s.user, s.sendChange(w, "PUT /_syncset/users"+path, body), token)
}

func (s *userScenario) deleteUser(w *worker) {
	recordDeletion(&s.user, s.sendChange(w, "DELETE /_syncset/users/"+s.user.name, ""), resourceMissing)
}

func (s *userScenario) listUsers(w *worker) {
	r, token := w.send("GET /_syncset/users", "").allowStaleState(), int64(0)
	_, _ = fmt.Sscanf(r.Get(`#(name=="`+s.user.name+`").grants.0`).Str, "read:granted-%d", &token) // A missing user leaves zero.
	if r.expectOutcome("200") {
		s.user.recordObservation(r, fmt.Sprint("has ", token), expectToken(token))
	}
}

// sendAs sends requests with the password of token to the process of target.
func (s *userScenario) sendAs(w *worker, target *client.Client, token int64, requestLines ...string) (responses []response) {
	options := w.cluster.GetClientOptions()
	options.URLs, options.Username, options.Password = []string{target.GetEndpoints()[0].URL.String()}, s.user.name, formatPassword(token)
	userClient, err := client.New(options)
	if err != nil {
		w.t.Error(err)
		return make([]response, len(requestLines))
	}
	defer userClient.Close()
	for _, requestLine := range requestLines {
		responses = append(responses, w.sendTo(userClient, requestLine, ""))
	}
	return responses
}

// logIn also checks that a password comes with its own grants. A change applies on every node once it is acknowledged.
// It reaches a gateway later, so an earlier request refreshes the gateway's state.
func (s *userScenario) logIn(w *worker) {
	target, token := drawElement(w.random, w.processes...), s.latestToken.Load()
	w.pauseRandomly(20 * time.Millisecond)
	earliest := response{callTime: s.getAppliedTime(w)}
	if !slices.Contains(w.nodes, target) {
		if earliest = w.sendTo(target, refreshRequestLine, ""); !earliest.expectOutcome("200") {
			return
		}
	}
	if token == 0 {
		return
	}
	for i, r := range s.sendAs(w, target, token, fmt.Sprintf("GET /granted-%d/_doc/1", token), fmt.Sprintf("DELETE /granted-%d/_doc/1", token), "GET /granted-0/_doc/1") {
		if r.expectOutcome([]string{indexMissing, "403 security_exception"}[min(i, 1)], unauthorized) {
			s.user.recordObservation(r.extendBackward(earliest), fmt.Sprint("has ", token), expectToken(token))
		} else if strings.HasPrefix(r.outcome, "401") {
			r.refreshTime = max(r.refreshTime, earliest.callTime)
			s.user.recordObservation(r.allowStaleState(), fmt.Sprint("lacks ", token), func(state *int64) bool { return *state != token })
		}
	}
}

func (s *userScenario) finishRound(w *worker) {
	s.deleteUser(w)
	s.user.assertLinearizable(w.t)
	for _, target := range w.processes {
		testcluster.WaitUntil(w.t, func(context.Context) error {
			if r := s.sendAs(w, target, s.latestToken.Load(), "GET /")[0]; r.outcome != unauthorized {
				return errors.New("a deleted user is not refused: " + r.describe())
			}
			return nil
		})
	}
}
