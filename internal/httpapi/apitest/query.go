package apitest

import (
	"syncset/internal/core/protocol"
	"syncset/internal/query"
)

// executeQuery answers a read of secondary indexes like a node without the control plane: only for its own shard.
func (s *shard) executeQuery(read *protocol.Read) protocol.ReadResult {
	collector := query.NewCollector(read.Query.Encoded, int(read.Limit), query.MaxWork, func(document *protocol.Document) protocol.Document { return *document })
	collector.OmittedShardNumbers, _ = query.DecodeScope(read.Query.Encoded)
	for key, stored := range s.documents {
		if read.Routing == "" || stored.HasRouting && key.GetRouting() == read.Routing {
			collector.AddDocument(&stored)
		}
	}
	return collector.BuildResult()
}
