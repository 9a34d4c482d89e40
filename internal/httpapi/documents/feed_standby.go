package documents

import (
	"strconv"

	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// parseStandbyOptions reads the parameters of `syncset replicate`, which tracks each shard by itself. Its page
// confirms every read, has the exact bytes of each document, and names a failed shard instead of failing.
func (f *feedRequest) parseStandbyOptions() error {
	f.isForStandby = f.call.GetBool("for_standby", false)
	if f.isForStandby {
		f.skippedShards = map[uint64]bool{}
	}
	for _, text := range rest.SplitList(f.call.GetParameter("skip")) {
		number, err := strconv.ParseUint(text, 10, 31)
		if err != nil || !f.isForStandby {
			return rest.NewArgumentError("parameter [skip] has [%s], expected shard numbers, and [for_standby=true]", text)
		}
		f.skippedShards[number] = true
	}
	return f.call.GetParameterError()
}

// appendShardOutcomes lists the shards that are caught up, and those that could not be read.
func (f *feedReader) appendShardOutcomes(output []byte) []byte {
	output, failed := append(output, `,"caught_up_shards":[`...), []byte(`],"failed_shards":[`)
	for i := range f.shards {
		switch shard := &f.shards[i]; {
		case shard.isConfirmed && shard.cursor.IsCaughtUp:
			output = strconv.AppendUint(jsonvalue.AppendSeparator(output), shard.cursor.Number, 10)
		case !f.skippedShards[shard.cursor.Number] && (shard.hasFailed || !f.isAvailable(shard)):
			failed = strconv.AppendUint(jsonvalue.AppendSeparator(failed), shard.cursor.Number, 10)
		}
	}
	return append(append(output, failed...), ']')
}
