package rejoin

import (
	"strings"
	"testing"

	"syncset/internal/core/protocol"
)

// Each letter is a controller id, and r is the recovering controller.
func TestRecoveryIntersectsEveryPossibleMajority(t *testing.T) {
	for name, test := range map[string]struct {
		reportedVoters, changed, committedVoters, replied string
		isComplete                                        bool
	}{
		"r and n may have committed the promotion":   {"ra", "n", "", "a", false},
		"the promoted controller has replied":        {"ra", "n", "", "an", true},
		"promotion is recorded, but not in any log":  {"ra", "n", "ran", "a", false},
		"r, c and n may be three of five":            {"rabc", "n", "", "ab", false},
		"r and c may have committed the removal":     {"rabc", "a", "", "ab", false},
		"the reported removal may be uncommitted":    {"ra", "c", "", "a", false},
		"the reported promotion may be uncommitted":  {"racn", "n", "", "an", false},
		"a removed controller is not required":       {"ra", "c", "ra", "a", true},
		"two of four suffice after the promotion":    {"racn", "n", "racn", "an", true},
		"a fourth voter forms no majority with r":    {"rab", "n", "", "ab", true},
		"an abandoned promotion requires no replies": {"ra", "n", "ra", "a", true},
	} {
		leader := New(Options{ID: "a", IsNew: true})
		leader.BeginVoterChange(1, test.changed)
		if test.committedVoters != "" {
			leader.CompleteVoterChange(1, test.changed, strings.Split(test.committedVoters, ""))
		}
		machine, report := New(Options{ID: "r"}), Report{Voters: strings.Split(test.reportedVoters, "")}
		for range 5 {
			for _, request := range machine.Tick(report) {
				if strings.Contains(test.replied, request.To) {
					machine.MergeGenerations(leader.GetGenerations())
					machine.HandleReply(Reply{From: request.To, Round: request.Round, Report: report})
				}
			}
		}
		if machine.IsRecovered() != test.isComplete {
			t.Errorf("%s: IsRecovered=%t, expected %t", name, machine.IsRecovered(), test.isComplete)
		}
	}
}

func TestDeposedLeaderCannotHideVoterChange(t *testing.T) {
	deposed, leader := New(Options{ID: "a", IsNew: true}), New(Options{ID: "b", IsNew: true})
	leader.BeginVoterChange(2, "n")
	deposed.BeginVoterChange(1, "n")
	for range 2 {
		deposed.CompleteVoterChange(1, "n", []string{"a", "b"})
		deposed.MergeGenerations(leader.GetGenerations())
		if status := deposed.GetVoterStatus("n"); status != StatusChanging {
			t.Fatalf("status=%d, expected StatusChanging", status)
		}
	}
}

func TestLogOfNonVoterDoesNotPreventElections(t *testing.T) {
	machine, voters := New(Options{ID: "r"}), []string{"r", "a"}
	machine.BeginVoterChange(1, "n")
	reports := map[string]Report{"a": {Voters: voters}, "n": {Term: 1, Last: protocol.Position{Term: 1, SeqNo: 9}, Voters: voters}}
	for range 3 {
		for _, request := range machine.Tick(reports["a"]) {
			machine.HandleReply(Reply{From: request.To, Round: request.Round, Report: reports[request.To]})
		}
	}
	if !machine.CanVote(2, protocol.Position{}) || machine.GetTermFloor() != 1 {
		t.Fatalf("termFloor=%d bound=%s, expected term 1 and the position of a", machine.GetTermFloor(), machine.bound)
	}
}

// A leader of an earlier release removes a voter without recording that.
func TestLogOfLaterTermSupersedesCompletedChange(t *testing.T) {
	for logTerm, expectedCount := range map[uint64]int{1: 1, 2: 0} {
		machine := New(Options{ID: "r"})
		machine.CompleteVoterChange(1, "n", []string{"r", "n"})
		local := Report{Last: protocol.Position{Term: logTerm, SeqNo: 9}, Voters: []string{"r"}}
		if missingCount, _ := machine.GetMissingReporters(local); missingCount != expectedCount {
			t.Errorf("logTerm=%d: missingCount=%d, expected %d", logTerm, missingCount, expectedCount)
		}
		machine.BeginVoterChange(1, "n")
		if missingCount, _ := machine.GetMissingReporters(local); missingCount != 1 {
			t.Errorf("logTerm=%d: missingCount=%d during a change, expected 1", logTerm, missingCount)
		}
	}
}
