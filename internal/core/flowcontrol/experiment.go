package flowcontrol

import (
	"os"
	"strconv"

	"syncset/internal/core/protocol"
)

// GetExperimentValue returns the integer in the environment variable name, or zero.
func GetExperimentValue(name string) int {
	value, _ := strconv.Atoi(os.Getenv(name))
	return value
}

var fixedHotLimit, bypassMode = GetExperimentValue("X_HOT"), GetExperimentValue("X_BYPASS")

type majorityVote struct {
	candidate, previous, dominant protocol.ShardID
	lead, previousCount, total    int
}

// CountShard records a request for shard, and reports whether another shard has most requests.
func (b *Batcher) CountShard(shard protocol.ShardID) (isQuiet bool) {
	v := &b.vote
	if v.lead == 0 {
		v.candidate = shard
	}
	if shard == v.candidate {
		v.lead++
	} else {
		v.lead--
	}
	if v.total++; shard == v.previous {
		v.previousCount++
	}
	return shard != v.dominant
}

// HasBypass reports whether quiet shards skip the batch.
func (b *Batcher) HasBypass() bool { return bypassMode != 0 && b.vote.dominant != 0 }

func (v *majorityVote) endWindow() {
	if v.total > 100 && 2*v.previousCount > v.total {
		v.dominant = v.previous
	} else if v.total > 0 {
		v.dominant = 0
	}
	v.previous, v.lead, v.previousCount, v.total = v.candidate, 0, 0, 0
}

// ResponseSlots bounds the hot shard's responses in progress, unless its capacity is zero.
var ResponseSlots = make(chan struct{}, GetExperimentValue("X_SLOTS"))

// HasDominantShard reports whether one shard has most requests.
func (b *Batcher) HasDominantShard() bool { return b.vote.dominant != 0 }
