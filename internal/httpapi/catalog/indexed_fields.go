package catalog

import (
	"encoding/json"
	"strings"

	"github.com/tidwall/gjson"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
	"syncset/internal/query/mapping"
	"syncset/internal/query/postings"
)

// SettingIndexedFields lists the secondary indexes. Its entries contain commas, so unlike other lists it is stored as JSON.
const SettingIndexedFields = postings.SettingName

func isIndexedFieldsName(name string) bool {
	return "index."+strings.TrimPrefix(name, "index.") == SettingIndexedFields
}

// formatIndexedFields returns the stored value for a list of entries, a single one, or an earlier result. It is empty without any.
func formatIndexedFields(value gjson.Result) string {
	if strings.HasPrefix(value.Str, "[") {
		return strings.Clone(value.Str)
	}
	entries, _ := jsonvalue.GetScalarTexts(value)
	if len(entries) == 0 || len(entries) == 1 && entries[0] == "" {
		return ""
	}
	encoded, _ := json.Marshal(entries) // Strings are encodable.
	return string(encoded)
}

// GetResponseValue returns the value of a setting as a response has it.
func (s Settings) GetResponseValue(name string) any {
	if text := s[name]; name == SettingIndexedFields && json.Valid([]byte(text)) {
		return json.RawMessage(text)
	}
	return s[name]
}

// versionDatePatterns allows secondary indexes of dates whose format release 0.5.0 lacks. It would use none of that index's.
const versionDatePatterns = cluster.Version6

func (d *Definition) validateIndexedFields(state *cluster.State) error {
	text := d.Settings[SettingIndexedFields]
	if text == "" {
		return nil
	}
	definitions, err := postings.ParseSetting(text, mapping.View(jsonvalue.View(d.Mappings)))
	if err != nil {
		return rest.NewArgumentError("%v", err)
	}
	for _, definition := range definitions {
		for _, field := range definition.Fields {
			if field.Format != nil && !field.Format.IsKnownToVersion5() {
				return rest.RequireVersion(state, versionDatePatterns, "a secondary index of the date format ["+field.DateFormat+"]")
			}
		}
	}
	return nil
}

var parsedIndexedFields settingsCache[postings.Definitions]

// GetIndexedFields returns the secondary indexes of index.
func GetIndexedFields(index *protocol.Index) postings.Definitions {
	return parsedIndexedFields.getValue(index, func(index *protocol.Index) postings.Definitions {
		definitions, _ := postings.ParseSetting(index.Settings.OtherSettings[SettingIndexedFields], GetMappings(index)) // Resolve has validated it.
		return definitions
	})
}
