package documents

import (
	"iter"

	"github.com/tidwall/gjson"
)

// Stock clients send many options although their user has not set them. Those values change no result, so they are accepted.

// anyVersion is the Java client's version of a request that has none.
const anyVersion = "-3"

// isDefaultQueryOption reports whether a member of a query has no effect.
func isDefaultQueryOption(name string, value gjson.Result) bool {
	switch name {
	case "boost":
		return value.Type == gjson.Number && value.Num == 1
	case "adjust_pure_negative":
		return value.Type == gjson.True
	case "should", "must_not":
		return value.IsArray() && !value.Get("0").Exists()
	default:
		return false
	}
}

// iterateQueryOptions yields the members of object, except those for which isDefaultQueryOption holds.
func iterateQueryOptions(object gjson.Result) iter.Seq2[string, gjson.Result] {
	return func(yield func(string, gjson.Result) bool) {
		object.ForEach(func(name, value gjson.Result) bool {
			return isDefaultQueryOption(name.Str, value) || yield(name.Str, value)
		})
	}
}

// getOnlyQueryOption is jsonvalue.GetOnlyMember for the members of iterateQueryOptions.
func getOnlyQueryOption(object gjson.Result) (name string, value gjson.Result, isSingle bool) {
	if !object.IsObject() {
		return "", value, false
	}
	memberCount := 0
	for name, value = range iterateQueryOptions(object) {
		memberCount++
	}
	return name, value, memberCount == 1
}

// isDefaultSearchMember reports whether a member of a search's body turns off a feature that syncset lacks.
func isDefaultSearchMember(name string, value gjson.Result) bool {
	return value.Type == gjson.False && (name == "explain" || name == "track_scores" || name == "profile")
}

// isDefaultMultiGetMember reports whether a member of an element of docs is equivalent to its absence.
func isDefaultMultiGetMember(name string, value gjson.Result) bool {
	switch name {
	case "_index", "_type", "routing", "stored_fields", "_source":
		return value.Type == gjson.Null
	default:
		return name == "version" && value.Raw == anyVersion
	}
}
