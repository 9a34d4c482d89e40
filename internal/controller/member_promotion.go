package controller

import (
	"slices"

	"github.com/hashicorp/raft"

	"syncset/internal/timeutil"
)

// delayNonVoterResponse follows the successful append of request. Raft counts a new voter's response as soon as the
// promotion is in the leader's log, also for earlier entries. A controller that lacks its own promotion cannot be elected,
// so it must not be the last to hold a committed entry. The response therefore waits until the entries are committed
// without it, or until the controller has its promotion too.
func (m *member) delayNonVoterResponse(id raft.ServerID, target raft.ServerAddress, request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse) error {
	if len(request.Entries) == 0 {
		return nil
	}
	last := request.Entries[len(request.Entries)-1]
	for last.Index > m.raft.CommitIndex() && hasSuffrage(m.raft.GetConfiguration().Configuration(), id, raft.Nonvoter) {
		if !m.isLeaderIn(request.Term) || !timeutil.SleepFor(m.ctx, electionPollInterval) {
			return raft.ErrLeadershipLost
		}
	}
	if last.Index <= m.raft.CommitIndex() {
		return nil
	}
	entries, err := readThroughPromotion(m.store, last.Index+1, m.raft.LastIndex(), id)
	if err != nil || len(entries) == 0 {
		return err
	} else if !m.isLeaderIn(request.Term) { // The entries could be those of another leader.
		return raft.ErrLeadershipLost
	}
	extension := *request
	extension.PrevLogEntry, extension.PrevLogTerm, extension.Entries = last.Index, last.Term, entries
	return m.AppendEntries(id, target, &extension, response)
}

// readThroughPromotion returns the entries from firstIndex through the next configuration that has id as a voter, or
// none if no such configuration follows.
func readThroughPromotion(store raft.LogStore, firstIndex, lastIndex uint64, id raft.ServerID) (entries []*raft.Log, err error) {
	for index := firstIndex; index <= lastIndex; index++ {
		entry := &raft.Log{}
		if err := store.GetLog(index, entry); err != nil {
			return nil, err
		}
		entries = append(entries, entry)
		if entry.Type == raft.LogConfiguration && hasSuffrage(raft.DecodeConfiguration(entry.Data), id, raft.Voter) {
			return entries, nil
		}
	}
	return nil, nil
}

func hasSuffrage(configuration raft.Configuration, id raft.ServerID, suffrage raft.ServerSuffrage) bool {
	return slices.ContainsFunc(configuration.Servers, func(server raft.Server) bool { return server.ID == id && server.Suffrage == suffrage })
}
