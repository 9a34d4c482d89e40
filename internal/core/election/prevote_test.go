package election

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

// With this timeout, a member agrees after 60 ms of silence, and is a candidate after 75. A grant lasts 100.
const electionTimeout = 300 * time.Millisecond

const ms = time.Millisecond

var position = protocol.Position{Term: 1, SeqNo: 5}

func requireGrant(t *testing.T, p *PreVoter, now time.Duration, candidateID string, expected bool) {
	t.Helper()
	var actual bool
	if candidateID == p.id {
		_, actual = p.Campaign(now, position)
	} else {
		actual = p.HandleRequest(now, position, Candidate{ID: candidateID, LastPosition: position})
	}
	if actual != expected {
		t.Fatalf("the grant to %q at %s is %t, expected %t", candidateID, now, actual, expected)
	}
}

func TestPreVoteNeedsASilentLeaderAndGoesToOneCandidate(t *testing.T) {
	p := NewPreVoter("m", electionTimeout)
	p.RecordContact(0)
	p.RecordEvidence(0)
	requireGrant(t, p, 55*ms, "x", false)
	requireGrant(t, p, 65*ms, "m", false)
	requireGrant(t, p, 65*ms, "x", true)
	requireGrant(t, p, 115*ms, "a", false)
	requireGrant(t, p, 115*ms, "m", false)
	requireGrant(t, p, 170*ms, "m", true)
	requireGrant(t, p, 170*ms, "x", false)
	requireGrant(t, p, 170*ms, "a", true)

	p.RecordContact(time.Second)
	requireGrant(t, p, time.Second, "a", false)
	p.RecordClosedConnection(time.Second)
	requireGrant(t, p, time.Second, "m", true)
}

func TestSilenceWithoutEvidenceMakesNoCandidate(t *testing.T) {
	p := NewPreVoter("m", electionTimeout)
	p.RecordContact(0)
	requireGrant(t, p, 200*ms, "m", false)
	p.RecordEvidence(200 * ms)
	requireGrant(t, p, 200*ms, "m", true)
	requireGrant(t, p, 200*ms+electionTimeout, "m", false)
}

func TestLateHeartbeatsExtendTheSilenceButAnOutageDoesNot(t *testing.T) {
	for gap, expected := range map[time.Duration]bool{100 * ms: false, 5 * time.Second: true} {
		p := NewPreVoter("m", electionTimeout)
		p.RecordContact(0)
		p.RecordContact(gap)
		requireGrant(t, p, gap+90*ms, "a", expected)
	}
}

func TestWinnerYieldsToNobody(t *testing.T) {
	p := NewPreVoter("m", electionTimeout)
	p.RecordClosedConnection(0)
	requireGrant(t, p, ms, "m", true)
	if p.HandleGrant(2*ms, ms, "x", 5) || !p.HandleGrant(2*ms, ms, "y", 5) || p.HandleGrant(2*ms, ms, "z", 5) {
		t.Fatal("expected exactly the second of three grants to complete the majority of five")
	}
	requireGrant(t, p, 90*ms, "a", false)
}

// The survivors become candidates at nearly the same time, with different logs, and the lost voters never answer.
func TestSurvivorsAgreeOnOneCandidateWithinAFewRoundTrips(t *testing.T) {
	const voterCount, pollInterval, maxDuration = 5, 5, 40 // milliseconds
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		survivors, positions, phases := make([]*PreVoter, 3+seed%2), []protocol.Position{}, []int{}
		for index := range survivors {
			survivors[index] = NewPreVoter(fmt.Sprint("c", index), electionTimeout)
			survivors[index].RecordClosedConnection(0)
			positions, phases = append(positions, protocol.Position{Term: 1, SeqNo: random.Uint64N(2)}), append(phases, random.IntN(pollInterval))
		}
		var winnerIDs []string
		deliveries := map[int][]func(step int){}
		sendMessage := func(step int, deliver func(step int)) {
			arrivalStep := step + 1 + random.IntN(3)
			deliveries[arrivalStep] = append(deliveries[arrivalStep], deliver)
		}
		for step := range maxDuration {
			for _, deliver := range deliveries[step] {
				deliver(step)
			}
			for index, sender := range survivors {
				if step%pollInterval != phases[index] {
					continue
				}
				requestTime := time.Duration(step) * ms
				candidate, isCandidate := sender.Campaign(requestTime, positions[index])
				for receiverIndex, receiver := range survivors {
					if !isCandidate || receiver == sender {
						continue
					}
					sendMessage(step, func(step int) {
						if receiver.HandleRequest(time.Duration(step)*ms, positions[receiverIndex], candidate) {
							sendMessage(step, func(step int) {
								if sender.HandleGrant(time.Duration(step)*ms, requestTime, receiver.id, voterCount) {
									winnerIDs = append(winnerIDs, sender.id)
								}
							})
						}
					})
				}
			}
		}
		if len(winnerIDs) != 1 {
			t.Fatalf("seed=%d: %d survivors have the winners %v after %d ms, expected one", seed, len(survivors), winnerIDs, maxDuration)
		}
	}
}
