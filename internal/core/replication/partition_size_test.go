package replication

import (
	"fmt"
	"maps"
	"testing"

	"syncset/internal/core/protocol"
)

// writeDocuments writes documentCount documents of about 1,000 bytes, one at a time, to keyCount keys.
func (f *hostFixture) writeDocuments(documentCount, keyCount int) {
	for i := range documentCount {
		f.writeDocument(i % keyCount)
	}
}

func (f *hostFixture) writeDocument(keyNumber int) {
	write := protocol.Write{Action: protocol.ActionIndex, Key: protocol.NewKey("", fmt.Sprint(keyNumber)), Source: make([]byte, 1000)}
	f.deliverAttempt(f.lastAttempt+1, protocol.Attempt{Writes: []protocol.Write{write}})
	f.completeJob()
	f.completeSync()
}

func TestOpenPartitionIsSmallerWithoutRetention(t *testing.T) {
	const minDocumentCount = 20
	for hasRetention, expectedPercent := range map[bool]uint64{false: 100 / earlyPartitionDivisor, true: 100 / largePartitionDivisor} {
		f := newHostFixture()
		f.options.MinPartitionSize, f.state.ClusterVersion = minDocumentCount*1000, VersionPartitionsBySize
		retention, highestPercent := &f.copies[1].primary.retention, uint64(0)
		retention.isEnabled = hasRetention
		for keyNumber := range 25 * minDocumentCount {
			if f.writeDocument(keyNumber); keyNumber >= earlyPartitionDivisor*minDocumentCount {
				highestPercent = max(highestPercent, 100*retention.logged.Open.DocumentCount/retention.logged.DocumentCount)
			}
		}
		if highestPercent != expectedPercent {
			t.Errorf("hasRetention=%t: the open partition had up to %d%% of the documents, expected %d%%", hasRetention, highestPercent, expectedPercent)
		}
	}
}

func TestPartitionsCloseAsTheShardGrows(t *testing.T) {
	const minDocumentCount = 10
	for _, test := range []struct {
		clusterVersion                           uint32
		documentCount, keyCount                  int
		minClosedCount, maxClosedCount, maxShare int
	}{
		{VersionPartitionsBySize, 700, 700, 26, maxClosedPartitionCount - 1, 13},
		{VersionPartitionsBySize, 5000, 5000, maxClosedPartitionCount, maxClosedPartitionCount, 100},
		{VersionPartitionsBySize, 1000, 3 * minDocumentCount, 3, 3, 100},
		{VersionPartitionsBySize, 1000, minDocumentCount - 1, 0, 0, 100},
		{VersionPartitionsBySize - 1, 1000, 1000, 0, 0, 100},
	} {
		f := newHostFixture()
		f.options.MinPartitionSize, f.state.ClusterVersion = minDocumentCount*1000, test.clusterVersion
		f.writeDocuments(test.documentCount, test.keyCount)
		summary := f.copies[1].primary.retention.logged
		closedCount, openShare := len(summary.Closed), int(100*summary.Open.DocumentCount/summary.DocumentCount)
		if closedCount < test.minClosedCount || closedCount > test.maxClosedCount || openShare > test.maxShare {
			t.Errorf("%+v: closedCount=%d, and the open partition has %d%% of the documents", test, closedCount, openShare)
		}
	}
}

func TestPrimaryFindsItsIndexAmongOthers(t *testing.T) {
	f := newHostFixture()
	f.state.Indices = map[string]*protocol.Index{}
	for id := range protocol.ShardID(9) {
		f.state.Indices[fmt.Sprint(id)] = &protocol.Index{FirstShardId: id, Settings: &protocol.IndexSettings{ShardCount: 1}}
	}
	own := f.state.Indices["1"]
	for _, expected := range []*protocol.Index{own, nil} {
		indices := maps.Collect(f.iteratePrimaries(func(index *protocol.Index) bool { return index != own || expected != nil }))
		if len(indices) != 1 || indices[f.copies[1].primary] != expected {
			t.Errorf("indices=%v, expected one primary with %v", indices, expected)
		}
	}
}
