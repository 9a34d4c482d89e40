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

func TestRetryFindsOnlyTheEntriesOfItsOwnSender(t *testing.T) {
	const gateway, otherGateway = protocol.GatewayIDFlag | 1, protocol.GatewayIDFlag | 2
	for name, test := range map[string]struct {
		firstSender, retrySender protocol.NodeID
	}{
		"a node's retry after a gateway's write":          {gateway, 2},
		"a gateway's retry after another gateway's write": {otherGateway, gateway},
		"a gateway's own retry":                           {gateway, gateway},
	} {
		f := newHostFixture()
		createDocument := func(sender protocol.NodeID, id string, inDoubtSince uint64) protocol.WriteResult {
			f.lastAttempt++
			state := buildState(1 + f.lastAttempt)
			f.ApplyState(state, 1, nil, true)
			f.HandleAttempt(sender, &protocol.Attempt{
				Request: protocol.RequestID{Origin: 2, Number: 1}, Number: f.lastAttempt, Shard: 1, Term: 1, PrimaryIncarnation: 1, InDoubtSince: inDoubtSince,
				Writes: []protocol.Write{{Action: protocol.ActionCreate, Key: protocol.NewKey("", id), Source: []byte("{}")}},
			})
			f.Flush()
			f.completeAllJobs()
			f.completeSync()
			return f.replies[f.lastAttempt-1].WriteResults[0]
		}
		firstID, isSameSender := "other", test.firstSender == test.retrySender
		if isSameSender {
			firstID = "scan"
		}
		first := createDocument(test.firstSender, firstID, 0)
		retried := createDocument(test.retrySender, "scan", 1)
		stored := f.documents[protocol.NewKey("", "scan")]
		if retried.Outcome != protocol.OutcomeCreated || stored.Position != retried.Position || (retried.Position == first.Position) != isSameSender {
			t.Errorf("%s: first=%+v retried=%+v stored=%+v, expected that the retry reports the stored document", name, first, retried, stored)
		}
	}
}
