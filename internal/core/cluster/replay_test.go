package cluster_test

import (
	"bufio"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// Each case of testdata/replay.bin.gz has a snapshot, a command, and the deltas that release 0.4.0 computed from them at
// the cluster versions 1 to 4. Controllers of both releases replay the same Raft log, so they must reach the same state.
func TestCommandsOfEarlierVersionsGiveTheSameDeltas(t *testing.T) {
	file, err := os.Open("testdata/replay.bin.gz")
	testutil.RequireNoError(t, err)
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	testutil.RequireNoError(t, err)
	reader := bufio.NewReader(decompressor)
	for caseCount := 0; ; caseCount++ {
		snapshot, command := &protocol.StateDelta{}, &protocol.Command{}
		err := protodelim.UnmarshalFrom(reader, snapshot)
		if errors.Is(err, io.EOF) && caseCount > 0 {
			return
		}
		testutil.RequireNoError(t, errors.Join(err, protodelim.UnmarshalFrom(reader, command)))
		for version := uint32(cluster.Version1); version <= cluster.Version4; version++ {
			expected := &protocol.StateDelta{}
			testutil.RequireNoError(t, protodelim.UnmarshalFrom(reader, expected))
			snapshot.ClusterVersion, snapshot.RequiredVersion = version, version
			_, actual, _ := cluster.Apply(cluster.BuildState(proto.CloneOf(snapshot)), proto.CloneOf(command))
			if !proto.Equal(removeErrorReasons(actual), removeErrorReasons(expected)) {
				t.Fatalf("case %d at version %d: {%v} gives\n{%v}, expected\n{%v}", caseCount, version, command, actual, expected)
			}
		}
	}
}

// removeErrorReasons returns a copy of delta, which may be nil, without the texts that only clients read.
func removeErrorReasons(delta *protocol.StateDelta) *protocol.StateDelta {
	copied := &protocol.StateDelta{}
	proto.Merge(copied, delta)
	for _, outcome := range copied.AdminOutcomes {
		outcome.Result.ErrorReason = ""
	}
	return copied
}
