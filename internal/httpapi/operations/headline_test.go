package operations

import "testing"

func TestHeadlineCountsRefusedReadsAndWrites(t *testing.T) {
	for expected, shards := range map[string]ShardCounts{
		"Writes are refused on 12 of 14 shards, and reads on 6 of those.": {Total: 14, Unavailable: 6, ReadOnly: 6},
		"Reads and writes are refused on 12 of 14 shards.":                {Total: 14, Unavailable: 6, ReadOnly: 6, Unreadable: 6},
		"Writes are refused on 6 of 14 shards.":                           {Total: 14, ReadOnly: 6},
	} {
		status := &Status{Shards: shards}
		if status.setHealth(true, nil, 0); status.Headline != expected {
			t.Errorf("%+v: the headline is %q, expected %q", shards, status.Headline, expected)
		}
	}
}
