package documents

import (
	"slices"
	"strconv"
	"strings"

	"syncset/internal/httpapi/rest"
)

// validateCopyPreference accepts the preferences that only choose among a shard's copies. The primary
// answers regardless, with the newest result that any copy could give.
func validateCopyPreference(preference string) error {
	kind, _, _ := strings.Cut(preference, ":")
	if strings.HasPrefix(kind, "_") && !slices.Contains([]string{"_local", "_prefer_nodes", "_primary", "_primary_first", "_replica", "_replica_first"}, kind) {
		return rest.NewUnsupportedError("[preference] with the value [%s] in this request", preference)
	}
	return nil
}

// parseShardPreference returns the sorted shard numbers of a preference such as _shards:0,2|_local, or nil for any other.
func parseShardPreference(preference string) (shardNumbers []uint64, err error) {
	list, selectsShards := strings.CutPrefix(preference, "_shards:")
	if !selectsShards {
		return nil, validateCopyPreference(preference)
	}
	list, copyPreference, _ := strings.Cut(list, "|")
	for text := range strings.SplitSeq(list, ",") {
		number, err := strconv.ParseUint(text, 10, 31)
		if err != nil {
			return nil, rest.NewArgumentError("[preference] is [%s], expected shard numbers such as [_shards:0,2]", preference)
		}
		shardNumbers = append(shardNumbers, number)
	}
	slices.Sort(shardNumbers)
	return shardNumbers, validateCopyPreference(copyPreference)
}
