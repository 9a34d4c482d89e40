package mapping

import (
	"encoding/json"
	"math"

	"github.com/tidwall/gjson"

	"syncset/internal/core/document"
)

// changeableDefaults has the default of each parameter that affects queries and that an update can change.
var changeableDefaults = map[string]any{"ignore_above": math.MaxInt32, "coerce": true}

// Update merges the body of a _mapping request into stored. As in OpenSearch, a field that the body defines again
// keeps its multi-fields, but gets the default of each changeable parameter that the body omits.
func Update(stored, update []byte) []byte {
	patch, _ := json.Marshal(buildResetPatch(gjson.ParseBytes(stored), gjson.ParseBytes(update))) // Maps of numbers and booleans always have an encoding.
	merged, _ := document.Merge(stored, patch)
	merged, _ = document.Merge(merged, update)
	return merged
}

// buildResetPatch returns a partial document that resets the changeable parameters of the fields that update defines.
func buildResetPatch(stored, update gjson.Result) map[string]any {
	patch := map[string]any{}
	for name, defaultValue := range changeableDefaults {
		if stored.Get(name).Exists() {
			patch[name] = defaultValue
		}
	}
	for _, member := range []string{"properties", "fields"} {
		storedFields, patches := stored.Get(member).Map(), map[string]any{}
		for name, field := range update.Get(member).ForEach {
			if storedField, isStored := storedFields[name.Str]; isStored {
				if fieldPatch := buildResetPatch(storedField, field); len(fieldPatch) > 0 {
					patches[name.Str] = fieldPatch
				}
			}
		}
		if len(patches) > 0 {
			patch[member] = patches
		}
	}
	return patch
}
