package wire

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// drawState returns arbitrary records, some with a field that this version does not know.
func drawState(t *rapid.T) *cluster.State {
	number := rapid.OneOf(rapid.Uint64Range(0, 4), rapid.Uint64Max(1<<63)) // All are counters.
	addUnknownField := func(message proto.Message) {
		if value := number.Draw(t, "unknownField"); value > 1 {
			message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), value))
		}
	}
	drawCopies := func() (copies []*protocol.Copy) {
		for range rapid.IntRange(0, 3).Draw(t, "copyCount") {
			listed := &protocol.Copy{
				Id: number.Draw(t, "copyID"), NodeId: rapid.Uint64Range(1, 4).Draw(t, "nodeID"),
				VerifiedIncarnation: number.Draw(t, "verifiedIncarnation"), IsFailed: rapid.Bool().Draw(t, "isFailed"),
			}
			addUnknownField(listed)
			copies = append(copies, listed)
		}
		return copies
	}
	records := &protocol.StateDelta{Version: 1, Indices: []*protocol.Index{{Name: "scans"}}}
	addUnknownField(records.Indices[0])
	for id := range uint64(3) {
		records.Nodes = append(records.Nodes, &protocol.Node{Id: id + 1, Incarnation: number.Draw(t, "incarnation")})
		shard := &protocol.Shard{
			Id: rapid.Uint64Range(1, 4).Draw(t, "shardID"), ConfigVersion: number.Draw(t, "configVersion"), PrimaryTerm: number.Draw(t, "term"),
			PrimaryCopyId: number.Draw(t, "primaryCopyID"), PrimaryIncarnation: number.Draw(t, "primaryIncarnation"),
			InSync: drawCopies(), Recovering: drawCopies(), TargetCopyCount: rapid.Uint32().Draw(t, "targetCopyCount"),
		}
		addUnknownField(shard)
		records.Shards = append(records.Shards, shard)
	}
	return cluster.BuildState(records)
}

func TestDeltaRoundTripKeepsEveryField(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		base, expected := drawState(t), drawState(t).BuildSnapshot()
		expected.BaseVersion = rapid.Uint64Range(0, 1).Draw(t, "baseVersion")
		decoded, err := DecodeDelta(base, EncodeDelta(base, expected))
		if err != nil || !proto.Equal(decoded, expected) {
			t.Fatalf("decoded %v with err=%v, expected %v", decoded, err, expected)
		}
	})
}

// buildRackLoss returns a state with 20 shards per node in 10 racks, and the delta that removes rack 0.
func buildRackLoss(nodeCount int) (*cluster.State, *protocol.StateDelta) {
	state, changes := buildRackLossChanges(nodeCount)
	_, delta, _ := cluster.Apply(state, &protocol.Command{Changes: changes})
	return state, delta
}

func buildRackLossChanges(nodeCount int) (*cluster.State, []*protocol.Change) {
	const rackCount = 10
	random, shardCount := rand.New(rand.NewPCG(1, 1)), 20*nodeCount
	changes := []*protocol.Change{clustertest.BuildIndexCreation("scans", uint32(shardCount), 2)}
	nodeIDs := make([]protocol.NodeID, nodeCount)
	for index := range nodeIDs {
		nodeIDs[index] = random.Uint64() &^ protocol.GatewayIDFlag
		changes = append(changes, clustertest.BuildRegistration(nodeIDs[index], uint64(index), rackCount, random.Uint64()))
	}
	for id := range uint64(shardCount) {
		placement := &protocol.Placement{ShardId: id + 1, ConfigVersion: 1}
		for _, rack := range random.Perm(rackCount)[:3] {
			placement.InitialNodeIds = append(placement.InitialNodeIds, nodeIDs[random.IntN(nodeCount/rackCount)*rackCount+rack])
		}
		changes = append(changes, &protocol.Change{Operation: &protocol.Change_Place{Place: placement}})
	}
	state, _, _ := cluster.Apply(clustertest.BuildCluster(0, rackCount), &protocol.Command{Changes: changes})

	changes = nil
	for shard := range state.IterateShards {
		switch lostIndex := slices.IndexFunc(shard.InSync, func(member *protocol.Copy) bool { return state.Nodes[member.NodeId].Rack == "rack0" }); {
		case lostIndex == 0:
			promotion := &protocol.Promotion{ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, CandidateCopyId: shard.InSync[1+random.IntN(2)].Id}
			for _, member := range shard.InSync[1:] {
				promotion.Replies = append(promotion.Replies, clustertest.BuildSealReply(state, shard, member, 1))
			}
			changes = append(changes, &protocol.Change{Operation: &protocol.Change_Promote{Promote: promotion}})
		case lostIndex > 0:
			changes = append(changes, &protocol.Change{Operation: &protocol.Change_Place{Place: &protocol.Placement{
				ShardId: shard.Id, ConfigVersion: shard.ConfigVersion, FailedCopyIds: []uint64{shard.InSync[lostIndex].Id},
			}}})
		}
	}
	return state, changes
}

func TestRackLossTakesUnderTwoBytesPerShard(t *testing.T) {
	base, delta := buildRackLoss(1000)
	if size := len(EncodeDelta(base, delta)); size >= 2*len(delta.Shards) {
		t.Fatalf("%d changed shards take %d bytes, expected under 2 bytes each", len(delta.Shards), size)
	}
}

func TestDeltaForDivergedBaseIsRefused(t *testing.T) {
	base, delta := buildRackLoss(10)
	for name, changeShard := range map[string]func(*protocol.Shard){
		"config_version": func(shard *protocol.Shard) { shard.ConfigVersion++ },
		"member order":   func(shard *protocol.Shard) { slices.Reverse(shard.InSync) },
		"member count":   func(shard *protocol.Shard) { shard.InSync = nil },
	} {
		records := proto.CloneOf(base.BuildSnapshot())
		changeShard(records.Shards[delta.Shards[0].Id-1])
		if _, err := DecodeDelta(cluster.BuildState(records), EncodeDelta(base, delta)); !errors.Is(err, cluster.ErrDeltaMismatch) {
			t.Errorf("a base with another %s gave err=%v, expected ErrDeltaMismatch", name, err)
		}
	}
}

func FuzzDecodeDelta(fuzzer *testing.F) {
	base, delta := buildRackLoss(10)
	seed, err := getDecompressor().DecodeAll(EncodeDelta(base, delta), nil)
	testutil.RequireNoError(fuzzer, err)
	fuzzer.Add(seed)
	fuzzer.Add(EncodeMessage(&CompactDelta{Remainder: delta, PatchIndices: []uint32{1}, ShardIdIncrements: []uint64{1}}))
	fuzzer.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := DecodeDelta(base, getCompressor().EncodeAll(data, nil)); err == nil && slices.Contains(decoded.Shards, nil) {
			t.Fatal("a decoded delta has a nil shard")
		}
	})
}

// BenchmarkDeltaEncoding compares the compact encoding with whole records, at 1,000 nodes and 20,000 shards.
func BenchmarkDeltaEncoding(b *testing.B) {
	base, rackLoss := buildRackLoss(1000)
	for name, delta := range map[string]*protocol.StateDelta{"rack-loss": rackLoss, "snapshot": base.BuildSnapshot()} {
		measureEncoding := func(encoding string, encode func() []byte, decode func([]byte) (*protocol.StateDelta, error)) {
			encoded := encode()
			b.Run(name+"/"+encoding+"/encode", func(b *testing.B) {
				for b.Loop() {
					encode()
				}
				b.ReportMetric(float64(len(encoded)), "bytes")
			})
			b.Run(name+"/"+encoding+"/apply", func(b *testing.B) {
				for b.Loop() {
					decoded, err := decode(encoded)
					testutil.RequireNoError(b, err)
					_, _, err = cluster.ApplyDelta(base, decoded)
					testutil.RequireNoError(b, err)
				}
			})
		}
		decodeRecords := func(encoded []byte) (*protocol.StateDelta, error) {
			decoded := &protocol.StateDelta{}
			return decoded, proto.Unmarshal(encoded, decoded)
		}
		measureEncoding("records", func() []byte { return EncodeMessage(delta) }, decodeRecords)
		measureEncoding("compressed-records", func() []byte { return getCompressor().EncodeAll(EncodeMessage(delta), nil) },
			func(encoded []byte) (*protocol.StateDelta, error) {
				data, err := getDecompressor().DecodeAll(encoded, nil)
				if err != nil {
					return nil, err
				}
				return decodeRecords(data)
			})
		measureEncoding("compact", func() []byte { return EncodeDelta(base, delta) },
			func(encoded []byte) (*protocol.StateDelta, error) { return DecodeDelta(base, encoded) })
	}
}

// BenchmarkRackLoss measures what one controller and one node spend on the entries of a rack loss, at
// 1,000 nodes and 20,000 shards.
func BenchmarkRackLoss(b *testing.B) {
	base, changes := buildRackLossChanges(1000)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(changes), reflect.Swapper(changes))
	for _, entryCount := range []int{1, 9} {
		encodeEntries := func() (entries [][]byte) {
			state := base
			for chunk := range slices.Chunk(changes, len(changes)/entryCount+1) {
				next, delta, _ := cluster.Apply(state, &protocol.Command{Changes: chunk})
				state, entries = next, append(entries, EncodeDelta(state, delta))
			}
			return entries
		}
		b.Run(fmt.Sprintf("entries=%d/controller", entryCount), func(b *testing.B) {
			for b.Loop() {
				encodeEntries()
			}
		})
		b.Run(fmt.Sprintf("entries=%d/node", entryCount), func(b *testing.B) {
			entries := encodeEntries()
			for b.Loop() {
				state := base
				for _, encoded := range entries {
					delta, err := DecodeDelta(state, encoded)
					testutil.RequireNoError(b, err)
					state, _, err = cluster.ApplyDelta(state, delta)
					testutil.RequireNoError(b, err)
				}
			}
		})
	}
}
