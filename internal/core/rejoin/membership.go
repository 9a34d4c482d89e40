package rejoin

import (
	"slices"
	"strings"
)

// VoterStatus is what a leader has last recorded about a controller's right to vote.
type VoterStatus uint64

const (
	// StatusUnrecorded leaves the answer to the Raft configuration.
	StatusUnrecorded VoterStatus = iota
	// StatusChanging means that a promotion or removal may be in some log.
	StatusChanging
	// StatusVoter means that the committed configuration has the controller as a voter.
	StatusVoter
	// StatusNotVoter means that the committed configuration does not.
	StatusNotVoter
)

// A VoterStatus is a counter in Generations, under statusKeyPrefix and the controller's id, so every release
// persists and forwards it. From its highest bits down, the counter has the leader's term, a sequence number
// within that term, and the status. The maximum is therefore the latest record.
const (
	statusKeyPrefix = "/voter/"
	statusTermShift = 24
	statusCount     = 4
)

// GetVoterStatus returns the latest known status of the controller id.
func (m *Machine) GetVoterStatus(id string) VoterStatus {
	return VoterStatus(m.generations[statusKeyPrefix+id] % statusCount)
}

// BeginVoterChange records that the leader of term is about to promote or remove id. A majority of the current
// voters must persist GetGenerations before the leader appends that change. It returns false for a deposed leader.
func (m *Machine) BeginVoterChange(term uint64, id string) bool {
	return m.setVoterStatus(term, id, StatusChanging)
}

// CompleteVoterChange records whether voters has id. The leader of term must have committed an entry of that
// term, and voters, its latest configuration.
func (m *Machine) CompleteVoterChange(term uint64, id string, voters []string) bool {
	if slices.Contains(voters, id) {
		return m.setVoterStatus(term, id, StatusVoter)
	}
	return m.setVoterStatus(term, id, StatusNotVoter)
}

// ListUncertainVoters returns the sorted ids whose status is StatusChanging or contradicts voters. The
// configuration in force may differ from voters in any of them.
func (m *Machine) ListUncertainVoters(voters []string) (ids []string) {
	for _, id := range m.listRecordedIDs() {
		if status := m.GetVoterStatus(id); status == StatusChanging || (status == StatusVoter) != slices.Contains(voters, id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// listRecordedIDs returns the controllers that have a VoterStatus, in no particular order.
func (m *Machine) listRecordedIDs() (ids []string) {
	for key := range m.generations {
		if id, isStatus := strings.CutPrefix(key, statusKeyPrefix); isStatus {
			ids = append(ids, id)
		}
	}
	return ids
}

// isChangeCompletedBefore reports whether the last recorded change of id was completed before term. A log of that term
// has the change, so it contradicts the record only after a later change by a release that records none.
func (m *Machine) isChangeCompletedBefore(id string, term uint64) bool {
	return m.GetVoterStatus(id) != StatusChanging && m.generations[statusKeyPrefix+id]>>statusTermShift < term
}

func (m *Machine) setVoterStatus(term uint64, id string, status VoterStatus) bool {
	key := statusKeyPrefix + id
	counter := max(m.generations[key], term<<statusTermShift)
	if counter>>statusTermShift > term {
		return false
	}
	m.generations, _ = m.generations.mergeCounters(Generations{key: (counter/statusCount+1)*statusCount + uint64(status)})
	return true
}
