package audit

import (
	"net/http"
	"slices"
)

// checkAliases checks the operations of each aliasLoad, and returns the others.
func (r *report) checkAliases(operations []*operation) []*operation {
	operationsByAlias := map[string][]*operation{}
	for _, o := range operations {
		operationsByAlias[o.Alias] = append(operationsByAlias[o.Alias], o)
	}
	for alias, load := range operationsByAlias {
		if alias != "" {
			r.checkAliasResponses(load)
			r.checkAliasListings(load)
		}
	}
	return operationsByAlias[""]
}

func selectOperations(operations []*operation, kinds ...string) []*operation {
	return slices.DeleteFunc(slices.Clone(operations), func(o *operation) bool { return !slices.Contains(kinds, o.Kind) })
}

// hasAliasStatus reports whether o has a documented status. The alias always has one index, which is never blocked.
func hasAliasStatus(o *operation, changes []*operation) bool {
	switch o.Status {
	case http.StatusOK, http.StatusCreated, statusNoResponse:
		return true
	case http.StatusNotFound:
		return o.Kind == kindAliasGet && o.ErrorType == "" || o.Kind == kindAliasSwap && slices.ContainsFunc(changes, func(first *operation) bool {
			return first.Kind == kindAliasSwap && first.Index == o.Index && first.Call < o.Call && !first.isRefused()
		})
	case http.StatusForbidden:
		return o.Kind == kindIndexWrite && slices.ContainsFunc(changes, func(block *operation) bool {
			return block.Kind == kindWriteBlock && block.Index == o.Index && block.Call <= o.Return && !block.isRefused()
		})
	case http.StatusInternalServerError:
		return o.ErrorType == unknownErrorType && o.Kind != kindAliasGet && o.Kind != kindAliasSearch && o.Kind != kindAliasListing
	}
	return o.isRefused()
}

// findFence returns a change that returned before callTime, and that keeps requests of kind from index, or nil.
func findFence(changes []*operation, kind, index string, callTime int64) *operation {
	for _, change := range changes {
		if change.IsFenced && change.Return < callTime &&
			(change.Kind == kindAliasSwap && kind != kindIndexWrite && index < change.Index || change.Kind == kindWriteBlock && index == change.Index && (kind == kindIndexWrite || kind == kindAliasWrite)) {
			return change
		}
	}
	return nil
}

func (r *report) checkAliasResponses(load []*operation) {
	changes := selectOperations(load, kindAliasSwap, kindWriteBlock)
	for _, o := range load {
		r.expectTrue(checkStatuses, hasAliasStatus(o, changes), "%v", o)
	}
	for _, o := range selectOperations(load, kindAliasWrite, kindIndexWrite, kindAliasGet, kindAliasSearch) {
		if o.isAnswered() && o.Index != "" {
			fence := findFence(changes, o.Kind, o.Index, o.Call)
			r.expectTrue(checkAliasTarget, fence == nil, "%v follows %v", o, fence)
		}
	}
}

// checkAliasListings compares the final documents of each index with the writes, and with the listings after each fence.
func (r *report) checkAliasListings(load []*operation) {
	changes, writesByID := selectOperations(load, kindAliasSwap, kindWriteBlock), map[string]*operation{}
	for _, o := range selectOperations(load, kindAliasWrite, kindIndexWrite) {
		writesByID[o.ID] = o
	}
	listings := slices.DeleteFunc(selectOperations(load, kindAliasListing), func(o *operation) bool { return !o.isSuccessful() })
	indicesByID, isListed := map[string]string{}, map[string]bool{}
	for _, final := range listings {
		if !final.IsFinal {
			continue
		}
		isListed[final.Index] = true
		for _, document := range final.Hits {
			write := writesByID[document.ID]
			isPossible := write != nil && !write.isRefused() && write.Status != http.StatusForbidden && (write.Index == "" || write.Index == final.Index)
			r.expectTrue(checkAliasWrites, isPossible && indicesByID[document.ID] == "", "%s has the document of %v", final.Index, write)
			indicesByID[document.ID] = final.Index
			for _, listing := range listings {
				if write != nil && listing.Index == final.Index && !listing.IsFinal && findFence(changes, write.Kind, final.Index, listing.Call) != nil {
					r.expectTrue(checkFinalContent, slices.Contains(listing.Hits, document), "the listing at %d lacks %v", listing.Call, write)
				}
			}
		}
	}
	for _, write := range writesByID {
		if write.isSuccessful() && isListed[write.Index] {
			r.expectTrue(checkAliasWrites, indicesByID[write.ID] == write.Index, "the final listing lacks %v", write)
		}
	}
	r.expectTrue(checkReadBack, len(isListed) > 0, "alias %s has no final listing", load[0].Alias)
}
