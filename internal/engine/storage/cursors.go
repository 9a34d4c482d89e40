package storage

import (
	"cmp"
	"strings"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/table"
)

// cursorMerger merges the cursors of several runs. It keeps its memory for the next merge.
type cursorMerger struct {
	// heap is a binary heap by key in the merge's direction, and then by descending runIndex.
	heap         []mergedCursor
	isDescending bool
	visitedKey   []byte
	err          error
}

type mergedCursor struct {
	*table.Cursor
	key      protocol.Key
	value    []byte
	large    *LargeValue
	runIndex int
}

func (m *cursorMerger) isBefore(leftIndex, rightIndex int) bool {
	left, right := &m.heap[leftIndex], &m.heap[rightIndex]
	if order := strings.Compare(string(left.key), string(right.key)); order != 0 {
		return order < 0 != m.isDescending
	}
	return left.runIndex > right.runIndex
}

// addCursor takes ownership of a cursor whose seek returned isValid.
func (m *cursorMerger) addCursor(c *table.Cursor, runIndex int, isValid bool) {
	if !isValid {
		m.err = cmp.Or(m.err, c.Close())
		return
	}
	key, value, large := c.GetRecord()
	m.heap = append(m.heap, mergedCursor{Cursor: c, key: key, value: value, large: large, runIndex: runIndex})
}

// visitRecords visits each key's record in its latest run until visit returns false, and closes the cursors.
func (m *cursorMerger) visitRecords(visit Visitor) error {
	for i := len(m.heap)/2 - 1; i >= 0; i-- {
		m.siftDown(i)
	}
	// After an error, a record of an earlier run could be taken for its key's latest.
	for m.err == nil && len(m.heap) > 0 && visit(m.heap[0].key, m.heap[0].value, m.heap[0].large) {
		m.visitedKey = append(m.visitedKey[:0], m.heap[0].key...)
		for len(m.heap) > 0 && m.heap[0].key == protocol.ViewKey(m.visitedKey) {
			m.advanceFirst()
		}
	}
	err := m.err
	for _, c := range m.heap {
		err = cmp.Or(err, c.Close())
	}
	clear(m.heap)
	m.heap, m.err, m.isDescending = m.heap[:0], nil, false
	return ClassifyReadError(err)
}

func (m *cursorMerger) advanceFirst() {
	if first, last := &m.heap[0], len(m.heap)-1; first.Next() {
		first.key, first.value, first.large = first.GetRecord()
	} else {
		m.err = cmp.Or(m.err, first.Close())
		*first, m.heap[last], m.heap = m.heap[last], mergedCursor{}, m.heap[:last]
	}
	m.siftDown(0)
}

func (m *cursorMerger) siftDown(index int) {
	for child := 2*index + 1; child < len(m.heap); index, child = child, 2*child+1 {
		if child+1 < len(m.heap) && m.isBefore(child+1, child) {
			child++
		}
		if !m.isBefore(child, index) {
			return
		}
		m.heap[index], m.heap[child] = m.heap[child], m.heap[index]
	}
}
