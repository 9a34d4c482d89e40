package catalog

import (
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

const (
	// maxMetadataSize bounds all index settings, mappings and templates. A registering node receives the
	// whole cluster state in one frame of at most 64 MiB.
	maxMetadataSize = 16 << 20
	// A change that adds at most maxUncheckedGrowth bytes is always accepted, so that a full state blocks no daily index.
	maxUncheckedGrowth = 1 << 10
)

// computeMetadataGrowth returns the number of bytes that request would add to state, or zero if it is negligible.
func computeMetadataGrowth(state *cluster.State, request *protocol.AdminRequest) int64 {
	growth := proto.Size(request.GetCreateIndex())
	for _, index := range request.GetStartRestore().GetIndices() {
		if size := proto.Size(index.Settings); size > maxUncheckedGrowth {
			growth += size
		}
	}
	if template := request.GetPutTemplate(); template != nil {
		growth = proto.Size(template) - proto.Size(state.Templates[template.Name])
	} else if index := request.GetUpdateIndex(); index != nil {
		growth = proto.Size(index.Settings) - proto.Size(state.FindIndexByUUID(index.Uuid).GetSettings())
	}
	if growth <= maxUncheckedGrowth {
		return 0
	}
	return int64(growth)
}

func checkMetadataSize(state *cluster.State, pendingGrowth int64) error {
	size := pendingGrowth
	for _, index := range state.Indices {
		size += int64(proto.Size(index.Settings))
	}
	for _, template := range state.Templates {
		size += int64(proto.Size(template))
	}
	if size > maxMetadataSize {
		return rest.NewArgumentError("the settings, mappings and templates of all indices would have %d bytes, which exceeds the limit of %d", size, maxMetadataSize)
	}
	return nil
}

// CheckMetadataGrowth returns the error that SendAdminRequest would give a request beyond the limit.
func CheckMetadataGrowth(state *cluster.State, request *protocol.AdminRequest) error {
	if growth := computeMetadataGrowth(state, request); growth > 0 {
		return checkMetadataSize(state, growth)
	}
	return nil
}
