package controller

import (
	"errors"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/wire"
)

func TestResponseOfNonVoterWaitsForTheCommit(t *testing.T) {
	g := startGroup(t, 1)
	m := g.controllers[g.waitForLeader()].getMember()
	nonVoter := &wire.Member{Id: "c1/new", Address: startProxy(t).getAddress()}
	// The request's term is not the leader's, so a response that must wait fails at once.
	delayResponse := func(target *wire.Member, lastIndex uint64) error {
		request := &raft.AppendEntriesRequest{Entries: []*raft.Log{{Index: lastIndex}}}
		return m.delayNonVoterResponse(raft.ServerID(target.Id), formatRaftAddress(target), request, &raft.AppendEntriesResponse{})
	}
	const uncommittedIndex = 1 << 30
	waitUntil(t, "the non-voter's response is withheld", func() bool { // The leader removes a non-voter that does not answer.
		return m.raft.AddNonvoter(raft.ServerID(nonVoter.Id), formatRaftAddress(nonVoter), 0, 0).Error() == nil &&
			delayResponse(nonVoter, 1) == nil && errors.Is(delayResponse(nonVoter, uncommittedIndex), raft.ErrLeadershipLost)
	})
	requireNoError(t, delayResponse(m.self, uncommittedIndex))
}

// The new voter's response to an earlier entry arrives after the promotion is appended, and the promotion never reaches it.
func TestLateResponseOfANewVoterCommitsNothingWithoutItsPromotion(t *testing.T) {
	g := startGroup(t, 2)
	// The leader must outlast the other voter's silence on a busy machine too.
	for index := range g.options {
		g.stopControllers(index)
		g.options[index].ElectionTimeout = 2 * time.Second
	}
	g.startControllers(0, 1)
	g.waitForVoters()
	leader, added := g.waitForLeader(), g.addController()
	l, _ := g.controllers[leader].getLeadership()
	m, self := l.member, g.controllers[added].self
	l.membershipMutex.Lock() // Otherwise the leader would promote the non-voter by itself.
	defer l.membershipMutex.Unlock()
	requireNoError(t, l.addNonVoter(self))
	requireNoError(t, l.reconcileMember(memberProbe{StatusResult: wire.StatusResult{Status: g.controllers[added].buildStatus()}, member: self}, 0))
	nonVoter := g.controllers[added].getMember()
	waitUntil(t, "the non-voter has caught up", func() bool { return nonVoter.raft.CommitIndex() == m.raft.LastIndex() })

	g.proxies[1-leader].isSilent.Store(true)
	transaction, err := getDatabase(g.controllers[added]).Begin(true) // It delays the non-voter's write, and so its response.
	requireNoError(t, err)
	resumeDisk := func() { _ = transaction.Rollback() }
	defer resumeDisk()
	entryIndex := m.raft.LastIndex() + 1
	m.raft.Barrier(0)
	waitUntil(t, "the non-voter writes the entry", func() bool { return nonVoter.store.appendStart.Load() != nil })
	g.proxies[added].losesRequests.Store(true)
	promotion := m.raft.AddVoter(raft.ServerID(self.Id), formatRaftAddress(self), 0, 0)
	waitUntil(t, "the promotion is appended", func() bool {
		return hasSuffrage(m.raft.GetConfiguration().Configuration(), raft.ServerID(self.Id), raft.Voter)
	})
	resumeDisk()

	if err := promotion.Error(); !errors.Is(err, raft.ErrLeadershipLost) {
		t.Fatalf("the promotion ended with %v, expected %v", err, raft.ErrLeadershipLost)
	}
	if commitIndex := m.raft.CommitIndex(); commitIndex >= entryIndex {
		t.Fatalf("commitIndex=%d covers entry %d, which only the leader and a controller without its promotion hold", commitIndex, entryIndex)
	}
}

func TestAppendIsExtendedThroughThePromotion(t *testing.T) {
	const promotionIndex, lastIndex = 4, 5
	store := raft.NewInmemStore()
	buildEntry := func(index uint64, suffrage raft.ServerSuffrage) *raft.Log {
		configuration := raft.Configuration{Servers: []raft.Server{{ID: "new", Suffrage: suffrage}}}
		return &raft.Log{Index: index, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(configuration)}
	}
	requireNoError(t, store.StoreLogs([]*raft.Log{{Index: 1}, buildEntry(2, raft.Nonvoter), {Index: 3}, buildEntry(promotionIndex, raft.Voter), {Index: lastIndex}}))
	for firstIndex := uint64(1); firstIndex <= lastIndex; firstIndex++ {
		entries, err := readThroughPromotion(store, firstIndex, lastIndex, "new")
		if expectedCount := int(promotionIndex + 1 - firstIndex); err != nil || len(entries) != expectedCount {
			t.Errorf("firstIndex=%d gives %d entries and error %v, expected %d", firstIndex, len(entries), err, expectedCount)
		}
	}
}
