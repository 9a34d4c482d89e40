package rejoin

import (
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

var (
	testVoters = []string{"a", "b", "c"}
	testFloor  = Floor{Position: protocol.Position{Term: 5, SeqNo: 20}, MemberIDs: testVoters}
	oldLog     = protocol.Position{Term: 3, SeqNo: 30}
)

func TestFloorRefusesVotesForOlderLogs(t *testing.T) {
	m := New(Options{ID: "a", IsNew: true})
	m.RaiseFloor(testFloor, testVoters)
	if m.RaiseFloor(Floor{Position: oldLog, MemberIDs: testVoters}, testVoters) {
		t.Error("an older report lowered the floor")
	}
	for last, expected := range map[protocol.Position]bool{oldLog: false, {Term: 5, SeqNo: 19}: false, testFloor.Position: true, {Term: 6, SeqNo: 21}: true} {
		if canVote := m.CanVote(7, last); canVote != expected {
			t.Errorf("CanVote(7, %s)=%t, expected %t", last, canVote, expected)
		}
	}
}

func TestFloorAppliesOnlyToItsGroup(t *testing.T) {
	leader := New(Options{ID: "x", IsNew: true})
	leader.CompleteVoterChange(4, "removed", []string{"x", "y"})
	floor := Floor{Position: testFloor.Position, MemberIDs: leader.ListFloorMembers([]string{"y", "x"})}
	if expected := []string{"removed", "x", "y"}; !slices.Equal(floor.MemberIDs, expected) {
		t.Fatalf("MemberIDs=%q, expected %q", floor.MemberIDs, expected)
	}
	for _, test := range []struct {
		id       string
		voters   []string
		expected bool
	}{{"removed", []string{"removed"}, true}, {"added", []string{"added", "y"}, true}, {"a", testVoters, false}} {
		if isRaised := New(Options{ID: test.id}).RaiseFloor(floor, test.voters); isRaised != test.expected {
			t.Errorf("RaiseFloor on %s returned %t, expected %t", test.id, isRaised, test.expected)
		}
	}
	if lower := (Floor{Position: oldLog, MemberIDs: testVoters}); lower.Supersedes(testFloor) || !lower.Supersedes(floor) {
		t.Error("a lower floor must replace only that of another group")
	}
}

func TestOverrideSuspendsFloorUntilALeaderHasPassedIt(t *testing.T) {
	m := New(Options{ID: "a", IsNew: true})
	m.Override(oldLog)
	m.Tick(Report{Term: 3, Last: oldLog, Voters: testVoters})
	m.RaiseFloor(testFloor, testVoters)
	if m.CanVote(5, oldLog) || !m.CanVote(6, oldLog) {
		t.Fatal("after Override, expected votes for the old log exactly in the terms above the floor's")
	}
	m.Tick(Report{Term: 6, Last: protocol.Position{Term: 6, SeqNo: 31}, Voters: testVoters})
	if m.CanVote(7, oldLog) {
		t.Fatal("the floor is still suspended after an entry of the next leader")
	}
}
