package replication

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestTailsOfLaggingFollowersShareOneBudget(t *testing.T) {
	const shardCount, entrySize = 100, 64 << 10
	delta := &protocol.StateDelta{
		Version: 2, LastShardId: shardCount, Nodes: []*protocol.Node{{Id: 1, Incarnation: 1, IsAlive: true}, {Id: 2, Incarnation: 2, IsAlive: true}},
	}
	for id := uint64(1); id <= shardCount; id++ {
		delta.Shards = append(delta.Shards, &protocol.Shard{
			Id: id, ConfigVersion: 2, PrimaryTerm: 1, PrimaryCopyId: id, PrimaryIncarnation: 1, MinInSyncCopies: 1,
			InSync: []*protocol.Copy{{Id: id, NodeId: 1, VerifiedIncarnation: 1}}, Recovering: []*protocol.Copy{{Id: shardCount + id, NodeId: 2}},
		})
	}
	f, source := newHostFixture(), make([]byte, entrySize)
	f.ApplyState(cluster.BuildState(delta), 1, nil, true)
	f.Flush()
	f.completeSync()
	// writeEntries returns the size of all tails. The followers are busy, and so get no entries.
	writeEntries := func(lastShard uint64) (tailSize int) {
		for id := uint64(1); id <= lastShard; id++ {
			p := f.findPrimary(id)
			p.followers[0].mode, p.followers[0].isBusy = modeStreaming, true
			position := p.appendEntry(protocol.Entry{Operation: protocol.OperationCreate, Key: protocol.NewKey("", "id"), Source: source})
			p.logEntriesAfter(position.SeqNo - 1)
			p.markDirty()
			f.Flush()
			f.completeSync()
			tailSize += p.log.size
		}
		return tailSize
	}
	entryCount := f.options.WindowSize/entrySize - 2
	for count := 1; count <= entryCount; count++ {
		if tailSize := writeEntries(1); tailSize < count*entrySize {
			t.Fatalf("a single tail has %d bytes, expected all %d entries", tailSize, count)
		}
	}
	for range entryCount {
		if tailSize := writeEntries(shardCount); tailSize > f.options.MaxPendingSize*3/4 {
			t.Fatalf("the tails have %d bytes, expected at most 3/4 of MaxPendingSize=%d", tailSize, f.options.MaxPendingSize)
		}
	}
	for id := uint64(1); id <= shardCount; id++ {
		f.findPrimary(id).stepDown()
	}
	if !f.budget.Reserve(0, 0) {
		t.Error("the budget is in use without a primary")
	}
}
