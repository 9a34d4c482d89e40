package audit

import (
	"cmp"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"sync"
)

// keyState is the sequential specification's state of one key. A deleted document keeps its version.
type keyState struct {
	exists                bool
	version, value, patch int64
}

// evaluateWrite returns the state after o, and the status that o must get.
func evaluateWrite(state keyState, o *operation) (keyState, int) {
	isConflict := o.Kind == kindCreate && state.exists || o.RequiresDocument && !state.exists ||
		o.Condition != nil && (!state.exists || state.version != o.Condition.Version) ||
		o.VersionType == "external" && o.ExternalVersion <= state.version ||
		o.VersionType == "external_gte" && o.ExternalVersion < state.version
	if isConflict {
		return state, http.StatusConflict
	}
	next := keyState{exists: o.Kind != kindDelete, version: state.version + 1}
	if o.VersionType != "" {
		next.version = o.ExternalVersion
	}
	if o.Kind == kindUpdate {
		next.value, next.patch = state.value, o.Written
	} else if next.exists {
		next.value = o.Written
	}
	switch {
	case state.exists:
		return next, http.StatusOK
	case next.exists:
		return next, http.StatusCreated
	}
	return next, http.StatusNotFound
}

// applyOperation returns whether o's result is legal in state, and the next state. A write with an unknown
// outcome is legal wherever it would be applied.
func applyOperation(state keyState, o *operation) (bool, keyState) {
	switch {
	case o.Kind == kindDeleteIndex:
		return true, keyState{}
	case o.Kind == kindExpire:
		return state.exists && cmp.Or(state.patch, state.value) == o.Written, keyState{}
	case o.Kind == kindGet && o.Status == http.StatusNotFound:
		return !state.exists, state
	case o.Via == viaOmission:
		return !state.exists || !slices.Contains(o.ExcludedValues, state.value), state
	case o.Via == viaNoopItem:
		return state.exists && state.version == o.Version, state
	case o.Kind == kindGet:
		return state == keyState{exists: true, version: o.Version, value: o.Value, patch: o.Patch}, state
	}
	next, status := evaluateWrite(state, o)
	if !o.isAnswered() {
		return status != http.StatusConflict, next
	}
	return status == o.Status && (status == http.StatusConflict || next.version == o.Version), next
}

// getLogicalKey returns o's key. A write without an id gets one from its value.
func getLogicalKey(o *operation) documentKey {
	key := o.documentKey
	if o.Kind == kindAppend {
		key.ID = fmt.Sprint("generated-", o.Written)
	}
	return key
}

// groupByKey returns the operations that constrain each key. A history is a get of every key of its routing value,
// and an export of every key of its index. Refused writes are left out, so any effect of one is a violation.
// A value in the expiring index may expire at any time from a retention after its write was sent.
func groupByKey(operations []*operation, writesByValue map[int64]*operation) map[documentKey][]*operation {
	groups := map[documentKey][]*operation{}
	keysByRouting := map[string][]documentKey{}
	keysByIndex := map[string][]documentKey{}
	for _, o := range operations {
		if key := getLogicalKey(o); o.isWrite() || o.Kind == kindGet {
			if _, ok := groups[key]; !ok {
				groups[key] = nil
				keysByRouting[key.Routing] = append(keysByRouting[key.Routing], key)
				keysByIndex[key.Index] = append(keysByIndex[key.Index], key)
			}
			// A write that races with its index's deletion can fail with index_not_found_exception.
			isRejected := o.isWrite() && o.Status == http.StatusNotFound && o.ErrorType != ""
			if !isRejected && (o.isAnswered() || o.isWrite() && !o.isRefused()) {
				groups[key] = append(groups[key], o)
				if o.isWrite() && o.Kind != kindDelete && o.isOnExpiringIndex() {
					groups[key] = append(groups[key], &operation{Kind: kindExpire, documentKey: key, Written: o.Written, Call: o.Call + shortRetention.Microseconds()})
				}
			}
		}
	}
	for _, o := range operations {
		if o.Kind == kindDeleteIndex && !o.isRefused() && o.Status != http.StatusNotFound {
			for _, key := range keysByIndex[o.Index] {
				groups[key] = append(groups[key], o)
			}
		}
		if o.Kind != kindHistory && o.Kind != kindExport || !o.isAnswered() {
			continue
		}
		revisions := map[documentKey]revision{}
		for _, document := range o.Hits {
			if write := writesByValue[document.getLastWritten()]; write != nil {
				revisions[getLogicalKey(write)] = document.revision
			}
		}
		keys := keysByRouting[o.Routing]
		if o.Kind == kindExport {
			keys = keysByIndex[o.Index]
		}
		for _, key := range keys {
			read := &operation{Kind: kindGet, documentKey: key, Node: o.Node, Call: o.Call, Return: o.Return,
				IsFinal: o.IsFinal, Status: http.StatusNotFound, Detail: "from " + o.Kind, Via: o.Via}
			if found, ok := revisions[key]; ok {
				read.Status, read.revision = http.StatusOK, found
			}
			groups[key] = append(groups[key], read)
		}
	}
	return groups
}

// checkKeys checks each key's linearizability, and that a final read follows every write.
func (r *report) checkKeys(groups map[documentKey][]*operation) {
	var group sync.WaitGroup
	slots := make(chan struct{}, runtime.GOMAXPROCS(0))
	for key, operations := range groups {
		name := checkLinearizable
		if len(operations) > 0 && operations[0].isOnLifecycleIndex() {
			name = checkIndexDeletion
		} else if key.isOnExpiringIndex() {
			name = checkRetention
		}
		if slices.ContainsFunc(operations, (*operation).isWrite) {
			r.expectTrue(checkReadBack, slices.ContainsFunc(operations, func(o *operation) bool { return o.IsFinal }), "no final read of %v", key)
		}
		slots <- struct{}{}
		group.Go(func() {
			violation := findKeyViolation(operations)
			r.expectTrue(name, violation == "", "key %v: %s", key, violation)
			<-slots
		})
	}
	group.Wait()
}
