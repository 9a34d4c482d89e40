package audit

import (
	"cmp"
	"maps"
	"slices"
)

// checkQueries checks the form of each query's response. It returns what those say about single keys: a get for each hit,
// and for each other acknowledged value that matches the filter, a read that the key had another value or none.
func (r *report) checkQueries(operations []*operation) (reads []*operation) {
	writesByIndex := map[string][]*operation{}
	for _, o := range operations {
		if o.isAcknowledged() && o.Kind != kindDelete && o.Kind != kindUpdate {
			writesByIndex[o.Index] = append(writesByIndex[o.Index], o)
		}
	}
	compareValue := func(write *operation, value int64) int { return cmp.Compare(write.Written, value) }
	for _, writes := range writesByIndex {
		slices.SortFunc(writes, func(a, b *operation) int { return compareValue(a, b.Written) })
	}
	for _, o := range selectOperations(operations, kindQuery) {
		if r.expectTrue(checkStatuses, o.isSuccessful() || o.isRefused() || o.Status == statusNoResponse, "%.600s", o); !o.isSuccessful() {
			continue
		}
		newRead := func(key documentKey, via string) *operation {
			return &operation{Kind: kindGet, Via: via, documentKey: key, Node: o.Node, Call: o.Call, Return: o.Return, Status: o.Status, Detail: "from " + o.Kind}
		}
		isWellFormed, isHit, depotCounts := o.Total == len(o.Hits), map[documentKey]bool{}, map[string]int{}
		for i, document := range o.Hits {
			isWellFormed = isWellFormed && o.Filter.matchesValue(document.Value) && !isHit[document.documentKey] &&
				(o.Routing == "" || o.Routing == document.Routing) && (i == 0 || o.Hits[i-1].Value > document.Value)
			isHit[document.documentKey] = true
			depotCounts[getDepot(document.Value)]++
			read := newRead(document.documentKey, "")
			read.revision = document.revision
			reads = append(reads, read)
		}
		r.expectTrue(checkQueryForm, isWellFormed && maps.Equal(depotCounts, o.DepotCounts), "total %d and buckets %v in %.2000s", o.Total, o.DepotCounts, o)

		writes, omissions := writesByIndex[o.Index], map[documentKey]*operation{}
		start, _ := slices.BinarySearchFunc(writes, o.Filter.MinValue, compareValue)
		end, _ := slices.BinarySearchFunc(writes, o.Filter.MaxValue+1, compareValue)
		for _, write := range writes[start:max(start, end)] {
			if key := write.documentKey; o.Filter.matchesValue(write.Written) && !isHit[key] && (o.Routing == "" || o.Routing == key.Routing) {
				if omissions[key] == nil {
					omissions[key] = newRead(key, viaOmission)
					reads = append(reads, omissions[key])
				}
				omissions[key].ExcludedValues = append(omissions[key].ExcludedValues, write.Written)
			}
		}
	}
	return reads
}
