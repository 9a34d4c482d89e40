package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

const (
	// maxMetadataSize bounds all index settings, mappings and templates. A registering node receives the
	// whole cluster state in one frame of at most 64 MiB.
	maxMetadataSize = 16 << 20
	// A record of at most maxUncheckedGrowth bytes is always accepted, so that a full state blocks no daily index.
	maxUncheckedGrowth = 1 << 10
	// maxUncheckedValueSize fits every number and duration without leading zeros.
	maxUncheckedValueSize = 32
)

// ComputeMetadataGrowth returns the number of bytes that request would add to state, or zero if it is negligible.
func ComputeMetadataGrowth(state *cluster.State, request *protocol.AdminRequest) (growth int64) {
	// A repeated request may already be applied.
	computeIndexGrowth := func(index *protocol.Index) int64 {
		return computeRecordGrowth(state.FindIndexByUUID(index.Uuid).GetSettings(), index.Settings)
	}
	switch operation := request.Operation.(type) {
	case *protocol.AdminRequest_CreateIndex:
		if existing := state.Indices[operation.CreateIndex.GetName()]; existing == nil || existing.Deletion != nil {
			growth = computeIndexGrowth(operation.CreateIndex)
		}
	case *protocol.AdminRequest_StartRestore:
		for _, index := range operation.StartRestore.GetIndices() {
			growth += computeIndexGrowth(index)
		}
	case *protocol.AdminRequest_ReplicateMetadata:
		growth = computeIndexGrowth(&protocol.Index{Uuid: operation.ReplicateMetadata.GetIndexUuid(), Settings: operation.ReplicateMetadata.GetSettings()})
	case *protocol.AdminRequest_PutTemplate:
		growth = computeRecordGrowth(state.Templates[operation.PutTemplate.GetName()], operation.PutTemplate)
	case *protocol.AdminRequest_UpdateIndex:
		index := operation.UpdateIndex
		growth = computeIndexGrowth(index)
		// A full state must not block a change of the replica count or the retention.
		current, mappingSize := state.FindIndexByUUID(index.Uuid).GetSettings(), len(index.GetSettings().GetMappings())
		areSettingsExempt := proto.Size(index.Settings)-mappingSize <= maxUncheckedGrowth || computeStoredSettingsSize(index.Settings) <= computeStoredSettingsSize(current)
		if areSettingsExempt && mappingSize <= len(current.GetMappings()) && growth <= maxUncheckedGrowth {
			return 0
		}
	}
	return growth
}

// computeStoredSettingsSize returns the bytes of settings.OtherSettings, without those that have an effect and a short value.
func computeStoredSettingsSize(settings *protocol.IndexSettings) (size int) {
	for name, value := range settings.GetOtherSettings() {
		hasEffect := slices.Contains(effectiveSettings, name) || name == SettingDeferredMinInSyncCopies
		if !hasEffect || len(value) > maxUncheckedValueSize {
			size += proto.Size(&protocol.IndexSettings{OtherSettings: map[string]string{name: value}})
		}
	}
	return size
}

func computeRecordGrowth(current, replacement proto.Message) int64 {
	if size := proto.Size(replacement); size > maxUncheckedGrowth {
		return int64(max(size-proto.Size(current), 0))
	}
	return 0
}

// AddsMetadata reports whether CheckMetadataGrowth can refuse request.
func AddsMetadata(state *cluster.State, request *protocol.AdminRequest) bool {
	return ComputeMetadataGrowth(state, request) > 0
}

// CheckMetadataSize refuses a positive pendingGrowth that would take state beyond the limit.
func CheckMetadataSize(state *cluster.State, pendingGrowth int64) error {
	if pendingGrowth == 0 {
		return nil
	}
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
	return CheckMetadataSize(state, ComputeMetadataGrowth(state, request))
}
