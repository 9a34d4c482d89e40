package node

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidwall/gjson"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/query/mapping"
	"syncset/internal/query/postings"
)

// definitionCache resolves the setting index.indexed_fields for the engine. Its zero value is ready for use.
type definitionCache struct {
	// mutex serializes the replacements of latest.
	mutex  sync.Mutex
	latest atomic.Pointer[resolvedState]
}

// resolvedState has the definitions of each index of state that has any.
type resolvedState struct {
	state   *cluster.State
	indices map[*protocol.Index]postings.Definitions
}

func (c *definitionCache) resolveState(state *cluster.State) *resolvedState {
	if latest := c.latest.Load(); latest != nil && latest.state == state {
		return latest
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, next := c.latest.Load(), &resolvedState{state: state, indices: map[*protocol.Index]postings.Definitions{}}
	for _, index := range state.Indices {
		text := index.Settings.GetOtherSettings()[postings.SettingName]
		if text == "" {
			continue
		} else if previous != nil && previous.indices[index] != nil {
			next.indices[index] = previous.indices[index]
			continue
		}
		// The setting was validated against these mappings. Without definitions, a query is refused.
		next.indices[index], _ = postings.ParseSetting(text, mapping.View(gjson.ParseBytes(index.Settings.Mappings)))
	}
	c.latest.Store(next)
	return next
}

// getDefinitions implements engine.Options.GetDefinitions. Until the node has registered, it uses the saved state.
func (s *storage) getDefinitions(shard protocol.ShardID) (_ postings.Definitions, areKnown bool) {
	state := s.states.GetState()
	if state == nil {
		state = s.savedStates.saved.Load()
	}
	if state == nil || state.GetShard(shard) == nil {
		return nil, false
	}
	for index, definitions := range s.definitions.resolveState(state).indices {
		if shard >= index.FirstShardId && shard-index.FirstShardId < uint64(index.Settings.ShardCount) {
			return definitions, true
		}
	}
	return nil, true
}

// listUnindexedCopies returns the copies that lack postings, or may: the tables of an incoming copy can have those of another
// release, and without a current state the definitions are unknown.
func (s *storage) listUnindexedCopies(incomingSizes map[protocol.CopyID]int64) (copyIDs []protocol.CopyID) {
	state := s.states.GetState()
	if state == nil {
		return slices.Collect(maps.Keys(s.engine.ListCopies()))
	}
	for copyID := range incomingSizes {
		if definitions, _ := s.getDefinitions(findShardOfCopy(state, copyID).GetId()); len(definitions) > 0 {
			copyIDs = append(copyIDs, copyID)
		}
	}
	for copyID := range s.engine.ListCopies() {
		if _, unindexedSize := s.engine.GetUnindexedSize(copyID); unindexedSize > 0 {
			copyIDs = append(copyIDs, copyID)
		}
	}
	return copyIDs
}

// signalDefinitionChanges lets the engine add and remove postings.
func (s *storage) signalDefinitionChanges() {
	var previous *resolvedState
	s.states.waitForState(s.tasks.ctx, func(state *cluster.State) bool {
		next := s.definitions.resolveState(state)
		if previous == nil || !maps.EqualFunc(previous.indices, next.indices, func(_, _ postings.Definitions) bool { return true }) {
			s.engine.SignalDefinitions()
		}
		previous = next
		return false
	})
}
