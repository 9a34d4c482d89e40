package monitoring

import (
	"testing"

	"syncset/internal/core/protocol"
)

func TestOnlyALostMemberRestartsAnOperation(t *testing.T) {
	queried := &protocol.Shard{PrimaryCopyId: 1, InSync: []*protocol.Copy{{Id: 1}, {Id: 2}}}
	for name, test := range map[string]struct {
		current  *protocol.Shard
		expected bool
	}{
		"a handoff":       {&protocol.Shard{PrimaryCopyId: 2, InSync: []*protocol.Copy{{Id: 1}, {Id: 2}}}, false},
		"an addition":     {&protocol.Shard{InSync: []*protocol.Copy{{Id: 1}, {Id: 2}, {Id: 3}}}, false},
		"a removal":       {&protocol.Shard{InSync: []*protocol.Copy{{Id: 1}}, Recovering: []*protocol.Copy{{Id: 2}}}, true},
		"a failed member": {&protocol.Shard{InSync: []*protocol.Copy{{Id: 1}, {Id: 2, IsFailed: true}}}, true},
		"a restart":       {&protocol.Shard{InSync: []*protocol.Copy{{Id: 1}, {Id: 2, VerifiedIncarnation: 2}}}, true},
		"a deleted shard": {nil, true},
	} {
		if actual := hasLostMember(queried, test.current); actual != test.expected {
			t.Errorf("hasLostMember=%t after %s, expected %t", actual, name, test.expected)
		}
	}
}
