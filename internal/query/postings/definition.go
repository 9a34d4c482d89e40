// Package postings defines secondary indexes, and derives their postings from documents.
//
// A posting is a function of one document version and one Definition, and a definition's ID is a hash of its content.
// So copies need no agreement on when an index starts: postings with the right ID are right, whoever wrote them.
package postings

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/protocol"
	"syncset/internal/query/fields"
	"syncset/internal/query/mapping"
)

// SettingName is the index setting that lists the secondary indexes. Its stored value is a JSON array of entries.
const SettingName = protocol.IndexedFieldsSetting

// The limits of that setting.
const (
	MaxDefinitionCount = 8
	MaxFieldCount      = 4
)

// encodingVersion is part of each ID. Raising it makes every copy build its postings again.
const encodingVersion = 2

// ID identifies a Definition's fields and how their values are extracted.
type ID uint64

// Definition is one secondary index. It is immutable.
type Definition struct {
	// Name is its entry in the setting.
	Name   string
	ID     ID
	Fields []fields.Field
}

// Definitions are the secondary indexes of one index, with distinct IDs, in the order of the setting.
type Definitions []*Definition

// Find returns nil if no definition has id.
func (d Definitions) Find(id ID) *Definition {
	for _, definition := range d {
		if definition.ID == id {
			return definition
		}
	}
	return nil
}

// ParseSetting resolves the stored value of the setting, which may be empty.
func ParseSetting(text string, mappings *mapping.Mappings) (definitions Definitions, err error) {
	var entries []string
	if text != "" && json.Unmarshal([]byte(text), &entries) != nil {
		return nil, fmt.Errorf(`setting [%s] is [%.200s], expected a list such as ["order_reference", "depot,time"]`, SettingName, text)
	} else if len(entries) > MaxDefinitionCount {
		return nil, fmt.Errorf("setting [%s] has %d entries, expected at most %d", SettingName, len(entries), MaxDefinitionCount)
	}
	for _, entry := range entries {
		definition, err := parseEntry(entry, mappings)
		if err != nil {
			return nil, fmt.Errorf("entry [%.200s] of setting [%s]: %w", entry, SettingName, err)
		} else if earlier := definitions.Find(definition.ID); earlier != nil {
			return nil, fmt.Errorf("entry [%.200s] of setting [%s] has the same fields as the entry [%.200s]", entry, SettingName, earlier.Name)
		}
		definitions = append(definitions, definition)
	}
	return definitions, nil
}

func parseEntry(entry string, mappings *mapping.Mappings) (*Definition, error) {
	if count := strings.Count(entry, ",") + 1; count > MaxFieldCount {
		return nil, fmt.Errorf("it has %d fields, expected at most %d", count, MaxFieldCount)
	}
	definition, description := &Definition{Name: entry}, fmt.Append(nil, encodingVersion)
	for name := range strings.SplitSeq(entry, ",") {
		field, err := fields.Resolve(mappings, strings.TrimSpace(name))
		if err != nil {
			return nil, err
		} else if FindField(definition.Fields, field) >= 0 {
			return nil, fmt.Errorf("it has the field [%s] twice", name)
		}
		definition.Fields = append(definition.Fields, field)
		// The encoding of a protobuf message is not stable across releases.
		description = fmt.Appendf(description, " %d %q %q %t %d %t %q %t %x", int32(field.Type), field.Path, field.DateFormat,
			field.IgnoreAbove != nil, field.GetIgnoreAbove(), field.NullValue != nil, field.NullValue, field.IsStrict, field.ScalingFactor)
		if revision := field.GetRevision(); revision > 0 {
			description = fmt.Appendf(description, " r%d", revision)
		}
	}
	definition.ID = ID(xxh3.Hash(description))
	return definition, nil
}

// FindField returns the index of the first candidate that has the same values as field in any document, or -1.
func FindField(candidates []fields.Field, field fields.Field) int {
	return slices.IndexFunc(candidates, func(candidate fields.Field) bool {
		return candidate.Path == field.Path && proto.Equal(candidate.Field, field.Field)
	})
}
