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
	probe := NewRoutingProbe(protocol.ViewKey(filterKey))
	if index := findTable(tables, probe.key); index < len(tables) {
		return probe.MayMatch(&Location{table: tables[index]}, onMiss)
	}
	return false, nil
}
