package table

import (
	"github.com/zeebo/xxh3"

	"syncset/internal/core/protocol"
)

// AddFiltered is Add for a table whose only filter has the filterKeys. Each is a prefix of its key.
func (w *Writer) AddFiltered(key, value []byte, seqNo uint64, filterKey []byte) error {
	hashes := w.hashes[RoutingFilter]
	err := w.Add(protocol.ViewKey(key), value, seqNo)
	if hash := xxh3.Hash(filterKey); len(hashes) == 0 || hashes[len(hashes)-1] != hash {
		hashes = append(hashes, hash)
	}
	w.hashes[RoutingFilter], w.hashes[KeyFilter] = hashes, w.hashes[KeyFilter][:0]
	return err
}

// MayHavePrefix returns false only if none of the ascending tables got filterKey in AddFiltered. onMiss is as in MayMatch.
func MayHavePrefix(tables []*Table, filterKey []byte, onMiss MissHandler) (bool, error) {
	if len(tables) == 0 {
		return false, nil
	}
	// Most runs have one table, and most probes end at its line. They skip the table's bounds, which cost cache misses.
	probe := NewRoutingProbe(protocol.ViewKey(filterKey))
	t := tables[findTable(tables[:len(tables)-1], probe.key)]
	return probe.MayMatch(&Location{table: t, routingLine: t.Filters[RoutingFilter].findLine(probe.hashes[RoutingFilter])}, onMiss)
}
