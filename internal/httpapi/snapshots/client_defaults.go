package snapshots

import (
	"slices"

	"github.com/tidwall/gjson"

	"syncset/internal/httpapi/jsonvalue"
)

// isClientDefault reports whether a member of the body has a value that the Java client adds by itself, and that changes no result.
func (r *request) isClientDefault(path string, value gjson.Result) bool {
	switch r.Route.Name + " " + path {
	case "snapshot.create_repository name":
		return value.Str == r.GetVariable("name")
	case "snapshot.create repository", "snapshot.create snapshot":
		return value.Str == r.GetVariable(path)
	case "snapshot.create metadata":
		return value.Type == gjson.Null
	case "snapshot.create settings", "snapshot.restore settings":
		return value.Get("@ugly").Raw == "{}"
	case "snapshot.create expand_wildcards", "snapshot.restore expand_wildcards": // Every index is open, and none is hidden.
		states, _ := jsonvalue.GetScalarTexts(value)
		return slices.Contains(states, "open")
	case "snapshot.create allow_no_indices", "snapshot.restore allow_no_indices":
		return value.Type == gjson.True
	case "snapshot.create ignore_throttled", "snapshot.restore ignore_throttled", "snapshot.restore attach_to_data_stream":
		return value.IsBool()
	case "snapshot.restore storage_type":
		return value.Str == "local"
	case "snapshot.restore alias_write_index_policy":
		return value.Str == "preserve"
	default:
		return false
	}
}
