package protocol

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// NewNoopEntry returns the first entry of a term. origin may be nil.
func NewNoopEntry(origin *TermOrigin) Entry {
	source, _ := proto.Marshal(origin) // A message of integers always has an encoding.
	return Entry{Operation: OperationNoop, Source: source}
}

// FindLastTermOrigin returns the origin in the last no-op of entries, or nil if there is none.
func FindLastTermOrigin(entries []Entry) *TermOrigin {
	for _, entry := range slices.Backward(entries) {
		if entry.Operation == OperationNoop {
			origin := &TermOrigin{}
			if len(entry.Source) == 0 || proto.Unmarshal(entry.Source, origin) != nil {
				return nil
			}
			return origin
		}
	}
	return nil
}
