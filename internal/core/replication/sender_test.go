package replication

import (
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

func TestAttemptJoinsOnlyARequestOfItsOwnSender(t *testing.T) {
	const gatewayAttemptNumber = 100
	for name, buildAttempt := range map[string]func(id string) protocol.Attempt{
		"scan": func(id string) protocol.Attempt {
			return protocol.Attempt{Read: &protocol.Read{Kind: protocol.ReadSearch, After: id, Limit: 10}}
		},
		"write": func(id string) protocol.Attempt {
			return protocol.Attempt{Writes: []protocol.Write{{Action: protocol.ActionCreate, Key: protocol.NewKey("", id), Source: []byte("{}")}}}
		},
	} {
		f := newHostFixture()
		f.deliverAttempt(1, buildAttempt("node"))
		attempt := buildAttempt("gateway")
		attempt.Request, attempt.Number = protocol.RequestID{Origin: 2, Number: 1}, gatewayAttemptNumber
		attempt.Shard, attempt.Term, attempt.PrimaryIncarnation, attempt.InDoubtSince = 1, 1, 1, 1
		f.HandleAttempt(protocol.GatewayIDFlag|1, &attempt)
		f.Flush()
		f.completeAllJobs()
		f.completeSync()
		var numbers []uint64
		for _, reply := range f.replies {
			numbers = append(numbers, reply.Number)
		}
		if expected := []uint64{1, gatewayAttemptNumber}; !slices.Equal(numbers, expected) {
			t.Errorf("%s: attempts %v have a reply, expected %v", name, numbers, expected)
		}
	}
}
