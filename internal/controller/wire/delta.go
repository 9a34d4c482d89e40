package wire

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"syncset/internal/core/cluster"
	"syncset/internal/core/invariant"
	"syncset/internal/core/protocol"
)

const (
	compressionWindowSize = 1 << 20
	maxDecompressedSize   = 1 << 30
)

// The constructors fail only for invalid options.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		// With a concurrency of 2, a delta does not wait for a snapshot.
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(compressionWindowSize))
		return compressor
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxDecompressedSize))
		return decompressor
	})
)

// EncodeMessage encodes a message that was built from the cluster state or from decoded messages.
func EncodeMessage(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		// Only invalid UTF-8 fails, and decoding refuses that.
		invariant.ReportViolation("cannot encode %T: %v", message, err)
	}
	return encoded
}

// newShardPatcher replaces base by the nodes of delta if that is a snapshot.
func newShardPatcher(base *cluster.State, delta *protocol.StateDelta) *shardPatcher {
	if delta.BaseVersion == 0 {
		base = cluster.BuildState(&protocol.StateDelta{Nodes: delta.Nodes})
	}
	return &shardPatcher{base: cmp.Or(base, &cluster.State{})}
}

// EncodeDelta returns delta, which follows base, as a compressed CompactDelta. base may be nil for a
// snapshot. See journal/state-distribution.md.
func EncodeDelta(base *cluster.State, delta *protocol.StateDelta) []byte {
	compact := &CompactDelta{Remainder: &protocol.StateDelta{}}
	delta.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		compact.Remainder.ProtoReflect().Set(field, value)
		return true
	})
	compact.Remainder.Shards = nil

	patcher, patchIndices := newShardPatcher(base, delta), map[string]uint32{}
	var previousID protocol.ShardID
	for _, shard := range delta.Shards {
		patch := EncodeMessage(patcher.buildPatch(shard))
		index, exists := patchIndices[string(patch)]
		if !exists {
			index = uint32(len(compact.Patches))
			patchIndices[string(patch)], compact.Patches = index, append(compact.Patches, patch)
		}
		compact.PatchIndices = append(compact.PatchIndices, index)
		compact.ShardIdIncrements, previousID = append(compact.ShardIdIncrements, shard.Id-previousID), shard.Id
	}
	compact.Checksum, compact.ExtraNodeIds = patcher.checksum, patcher.extraNodeIDs
	return getCompressor().EncodeAll(EncodeMessage(compact), nil)
}

// DecodeDelta is the inverse of EncodeDelta. It returns cluster.ErrDeltaMismatch if the encoder's base
// had other records for the changed shards.
func DecodeDelta(base *cluster.State, encoded []byte) (*protocol.StateDelta, error) {
	data, err := getDecompressor().DecodeAll(encoded, nil)
	if err != nil {
		return nil, err
	}
	compact := &CompactDelta{}
	if err := proto.Unmarshal(data, compact); err != nil {
		return nil, err
	}
	delta := compact.Remainder
	if delta == nil || len(compact.PatchIndices) != len(compact.ShardIdIncrements) {
		return nil, fmt.Errorf("delta lacks its remainder, or has %d patch indices for %d shards", len(compact.PatchIndices), len(compact.ShardIdIncrements))
	}
	patches := make([]protocol.Shard, len(compact.Patches))
	for index, patch := range compact.Patches {
		if err := proto.Unmarshal(patch, &patches[index]); err != nil {
			return nil, err
		}
	}
	patcher := newShardPatcher(base, delta)
	patcher.extraNodeIDs = compact.ExtraNodeIds
	delta.Shards = make([]*protocol.Shard, len(compact.PatchIndices))
	var id protocol.ShardID
	for index, patchIndex := range compact.PatchIndices {
		if uint64(patchIndex) >= uint64(len(patches)) {
			return nil, fmt.Errorf("delta has patch index %d, expected less than %d", patchIndex, len(patches))
		}
		id += compact.ShardIdIncrements[index]
		if delta.Shards[index] = patcher.applyPatch(id, &patches[patchIndex]); delta.Shards[index] == nil {
			return nil, fmt.Errorf("%w: the patch of shard %d refers to an unknown copy or node", cluster.ErrDeltaMismatch, id)
		}
	}
	if patcher.checksum != compact.Checksum {
		return nil, fmt.Errorf("%w: the patched shards have checksum=%x, expected %x", cluster.ErrDeltaMismatch, patcher.checksum, compact.Checksum)
	}
	return delta, nil
}

// EncodeState returns the whole state in the form of EncodeDelta.
func EncodeState(state *cluster.State) []byte {
	return EncodeDelta(nil, state.BuildSnapshot())
}

// DecodeState is the inverse of EncodeState.
func DecodeState(encoded []byte) (*cluster.State, error) {
	snapshot, err := DecodeDelta(nil, encoded)
	if err != nil {
		return nil, err
	}
	state, _, err := cluster.ApplyDelta(nil, snapshot)
	return state, err
}
