package apitest

import (
	"syncset/internal/core/protocol"
	"syncset/internal/query"
)

func (s *shard) executeQuery(read *protocol.Read) protocol.ReadResult {
	collector := query.NewCollector(read.Query.Encoded, int(read.Limit), query.MaxWork, func(document *protocol.Document) protocol.Document { return *document })
	for key, stored := range s.documents {
		if stored.HasRouting && key.GetRouting() == read.Routing {
			collector.AddDocument(&stored)
		}
	}
	return collector.BuildResult()
}
