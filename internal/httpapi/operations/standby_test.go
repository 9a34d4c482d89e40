package operations

import (
	"strings"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestAdviceForAPendingTailNamesItsIndex(t *testing.T) {
	index := &protocol.Index{Name: "scans", StandbyPromotion: &protocol.StandbyPromotion{Phase: protocol.StandbyPromotion_TAIL_PENDING}}
	var status Status
	status.describeStandbys(&cluster.State{Indices: map[string]*protocol.Index{index.Name: index}})
	for _, expected := range []string{"--index scans --recover-tail`", "`syncset promote-standby --index scans --abandon-tail`"} {
		if len(status.Problems) != 1 || !strings.Contains(status.Problems[0].Remedy, expected) {
			t.Errorf("the problems are %v, expected one with %s", status.Problems, expected)
		}
	}
}
