package rejoin

import "maps"

// Generations maps controller ids to their restart counters. A missing id has generation 0. A
// value is immutable once shared. It also holds each VoterStatus.
type Generations map[string]uint64

// mergeCounters returns the elementwise maximum of g and other, and whether it differs from g.
func (g Generations) mergeCounters(other Generations) (merged Generations, isChanged bool) {
	merged = g
	for id, generation := range other {
		if generation <= g[id] {
			continue
		}
		if !isChanged {
			merged, isChanged = make(Generations, len(g)+1), true
			maps.Copy(merged, g)
		}
		merged[id] = generation
	}
	return merged, isChanged
}
