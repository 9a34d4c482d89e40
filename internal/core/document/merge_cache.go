package document

import "syncset/internal/core/protocol"

// MergeCache holds merges that were computed in advance, by the addresses of their inputs. It changes
// the cost of an evaluation, never its result. A nil MergeCache stores nothing.
type MergeCache map[mergeInputs]mergeResult

type mergeInputs struct {
	source, changes         *byte
	sourceSize, changesSize int
}

type mergeResult struct {
	merged    []byte
	isChanged bool
}

// NewMergeCache evaluates writes in order and keeps their merges. documents has the state of each
// write's key before the first write.
func NewMergeCache(writes []protocol.Write, documents []protocol.Document) MergeCache {
	cache, written := MergeCache{}, map[protocol.Key]protocol.Document{}
	for i := range writes {
		current, isWritten := written[writes[i].Key]
		if !isWritten {
			current = documents[i]
		}
		if _, entry, hasEntry := Evaluate(&writes[i], &current, cache); hasEntry {
			entry.Position = protocol.Position{Term: 1, SeqNo: 1} // The real position is not known yet.
			written[entry.Key] = entry.ToDocument()
		}
	}
	return cache
}

// mergeSources returns nil if source cannot be parsed. A panic would end one primary after another as the update is repeated.
func (c MergeCache) mergeSources(source, changes []byte) (merged []byte, isChanged bool) {
	defer func() {
		if recover() != nil {
			merged = nil
		}
	}()
	if c == nil {
		return Merge(source, changes)
	}
	inputs := mergeInputs{&source[0], &changes[0], len(source), len(changes)}
	result, isCached := c[inputs]
	if !isCached {
		result.merged, result.isChanged = Merge(source, changes)
		c[inputs] = result
	}
	return result.merged, result.isChanged
}
