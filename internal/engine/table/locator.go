package table

import (
	"slices"
	"strings"

	"syncset/internal/core/protocol"
)

// Location is where a probe would find its keys in one sequence of tables.
type Location struct {
	// table is the only one that can have the keys. It is nil for an empty sequence.
	table *Table
	// routingLine is the probe's line in the table's routing filter, if Locate found that loaded.
	routingLine *[LineSize]byte
}

// Locator finds probes in several sequences of ascending tables. With hundreds of copies nearly every pointer that a
// lookup follows is a cache miss, so it keeps the tables' bounds in adjacent memory. It is immutable.
type Locator struct {
	sequences []boundedTables
}

type boundedTables struct {
	tables []*Table
	// lastKeys are those of all tables but the last.
	lastKeys []protocol.Key
}

// NewLocator keeps no reference to the slices of sequences.
func NewLocator(sequences [][]*Table) *Locator {
	tables := slices.Concat(sequences...)
	var text strings.Builder
	for _, t := range tables {
		text.Write(t.LastKey)
	}
	lastKeys, remaining := make([]protocol.Key, len(tables)), protocol.Key(text.String())
	for i, t := range tables {
		lastKeys[i], remaining = remaining[:len(t.LastKey)], remaining[len(t.LastKey):]
	}
	l := &Locator{sequences: make([]boundedTables, len(sequences))}
	for i, sequence := range sequences {
		count := len(sequence)
		l.sequences[i] = boundedTables{tables: tables[:count], lastKeys: lastKeys[:max(count-1, 0)]}
		tables, lastKeys = tables[count:], lastKeys[count:]
	}
	return l
}

// Locate returns the probe's location in each sequence, in the memory of locations. Each step is a tight loop over
// the sequences, so that its cache misses overlap.
func (l *Locator) Locate(p *Probe, locations []Location) []Location {
	locations = append(locations[:0], make([]Location, len(l.sequences))...)
	for i, sequence := range l.sequences {
		if len(sequence.tables) > 0 {
			index, _ := slices.BinarySearch(sequence.lastKeys, p.key)
			locations[i].table = sequence.tables[index]
		}
	}
	for i := range locations {
		if t := locations[i].table; t != nil {
			locations[i].routingLine = t.Filters[RoutingFilter].findLine(p.hashes[RoutingFilter])
		}
	}
	prefetchLines(locations)
	return locations
}

// prefetchLines has a result so that the compiler keeps its loads.
//
//go:noinline
func prefetchLines(locations []Location) (bits byte) {
	for i := range locations {
		if line := locations[i].routingLine; line != nil {
			bits |= line[0]
		}
	}
	return bits
}
