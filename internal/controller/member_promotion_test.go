package controller

import (
	"errors"
	"testing"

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
