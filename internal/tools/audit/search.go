package audit

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
)

// searchStateLimit bounds the search for one key. Reaching it counts as a violation.
const searchStateLimit = 300_000

// linearizationSearch is a depth-first search for a legal order of one key's operations. Operations without an answer
// may be ordered at any time after their call, or never. journal/independent-check.md says why it is not Porcupine's.
type linearizationSearch struct {
	// operations has the answered ones first.
	operations       []*operation
	answeredCount    int
	isValueRead      map[int64]bool
	visited          map[searchState]bool
	hasForcedVersion bool
	// earlierItems has, for each operation, the indices of the items that precede it in its _bulk request.
	earlierItems [][]int
	// isSequenced marks the operations that have an earlier or a later item.
	isSequenced []bool

	// The longest legal order's number of answered operations, its last state, and the operation that it lacks first.
	longestCount int
	longestState keyState
	blocked      *operation
}

type searchState struct {
	keyState
	isOrdered string
}

// writeClass is equal for unanswered writes that can replace each other, because no read returned their values.
type writeClass struct {
	kind, versionType                            string
	externalVersion, conditionVersion, readValue int64
	requiresDocument                             bool
}

// findKeyViolation returns a description of why one key's operations are not linearizable, or "".
func findKeyViolation(operations []*operation) string {
	s := &linearizationSearch{isValueRead: map[int64]bool{}, visited: map[searchState]bool{}}
	var unanswered []*operation
	for _, o := range operations {
		s.hasForcedVersion = s.hasForcedVersion || o.VersionType == versionTypeForce
		if !o.isAnswered() {
			unanswered = append(unanswered, o)
			continue
		}
		s.operations = append(s.operations, o)
		if o.Kind == kindGet {
			s.isValueRead[o.Value], s.isValueRead[o.Patch] = true, true
		}
	}
	slices.SortStableFunc(s.operations, func(a, b *operation) int { return cmp.Compare(a.Call, b.Call) })
	s.answeredCount, s.operations = len(s.operations), append(s.operations, unanswered...)
	s.linkItems(operations)
	if s.extendOrder(keyState{}, make([]byte, len(s.operations))) {
		return ""
	}
	return fmt.Sprintf("cannot order %v after state %+v (searched %d states, limit %d)", s.blocked, s.longestState, len(s.visited), searchStateLimit)
}

// linkItems takes the order of items from recordOrder. It omits a request without any result: its items stay
// interchangeable, which bounds the search, and checkWriteOrder compares the positions of those that were read.
func (s *linearizationSearch) linkItems(recordOrder []*operation) {
	s.earlierItems, s.isSequenced = make([][]int, len(s.operations)), make([]bool, len(s.operations))
	itemsByBatch := map[int64][]int{}
	for _, o := range recordOrder {
		if o.isBulkItem() {
			itemsByBatch[o.Batch] = append(itemsByBatch[o.Batch], slices.Index(s.operations, o))
		}
	}
	for _, items := range itemsByBatch {
		if len(items) > 1 && slices.Min(items) < s.answeredCount {
			for position, i := range items {
				s.earlierItems[i], s.isSequenced[i] = items[:position], true
			}
		}
	}
}

// findPendingItem returns the lowest index of an item that precedes operation i and is not ordered, or math.MaxInt.
func (s *linearizationSearch) findPendingItem(i int, isOrdered []byte) int {
	lowest := math.MaxInt
	for _, earlier := range s.earlierItems[i] {
		if isOrdered[earlier] == 0 {
			lowest = min(lowest, earlier)
		}
	}
	return lowest
}

func (o *operation) isReadOnly() bool { return o.Kind == kindGet || o.Status == http.StatusConflict }

// findFrontier returns, among the answered operations that are not ordered, the first to return (nil if there is none)
// and the lowest reported version.
func (s *linearizationSearch) findFrontier(isOrdered []byte) (first *operation, lowestVersion int64) {
	lowestVersion = math.MaxInt64
	for i, o := range s.operations[:s.answeredCount] {
		if isOrdered[i] != 0 {
			continue
		}
		if first == nil || o.Return < first.Return {
			first = o
		}
		// Only an index's deletion, expiry and version_type=force lower a version.
		if (o.isAcknowledged() || o.isSuccessful()) && o.Via != viaOmission && !o.isOnLifecycleIndex() && !o.isOnExpiringIndex() && !s.hasForcedVersion {
			lowestVersion = min(lowestVersion, o.Version)
		}
	}
	return first, lowestVersion
}

// extendOrder reports whether the order that led to state can be completed. It modifies isOrdered.
func (s *linearizationSearch) extendOrder(state keyState, isOrdered []byte) bool {
	// A read-only operation that is legal now never needs to be ordered later.
	first, lowestVersion := s.findFrontier(isOrdered)
	orderedCount := 0
	for i, o := range s.operations[:s.answeredCount] {
		if isOrdered[i] == 0 && o.isReadOnly() && o.Call <= first.Return && s.findPendingItem(i, isOrdered) == math.MaxInt {
			if isLegal, _ := applyOperation(state, o); isLegal {
				isOrdered[i] = 1
				first, lowestVersion = s.findFrontier(isOrdered)
			}
		}
		orderedCount += int(isOrdered[i])
	}
	if first == nil {
		return true
	}
	if s.blocked == nil || orderedCount > s.longestCount {
		s.longestCount, s.longestState, s.blocked = orderedCount, state, first
	}
	current := searchState{state, string(isOrdered)}
	if s.visited[current] || len(s.visited) >= searchStateLimit {
		return false
	}
	s.visited[current] = true

	isClassTried := map[writeClass]bool{}
	for i, o := range s.operations {
		if isOrdered[i] != 0 || o.isReadOnly() && !s.isSequenced[i] || o.Call > first.Return || s.findPendingItem(i, isOrdered) < s.answeredCount {
			continue
		}
		isLegal, next := applyOperation(state, o)
		if !isLegal || next.version > lowestVersion {
			continue
		}
		if !o.isAnswered() && !s.isSequenced[i] {
			class := s.getWriteClass(o)
			if isClassTried[class] {
				continue
			}
			isClassTried[class] = true
		}
		extended := slices.Clone(isOrdered)
		for _, earlier := range s.earlierItems[i] {
			extended[earlier] = 1 // An unanswered item cannot be applied after a later one.
		}
		if extended[i] = 1; s.extendOrder(next, extended) {
			return true
		}
	}
	return false
}

func (s *linearizationSearch) getWriteClass(o *operation) writeClass {
	class := writeClass{kind: o.Kind, versionType: o.VersionType, externalVersion: o.ExternalVersion, requiresDocument: o.RequiresDocument}
	if o.Condition != nil {
		class.conditionVersion = o.Condition.Version
	}
	if s.isValueRead[o.Written] || o.isOnExpiringIndex() { // there, each value has its own time of expiry
		class.readValue = o.Written
	}
	return class
}
