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

// Controllers of two releases replay the same Raft log, so they must reach the same state.
func TestCommandsOfEarlierVersionsGiveTheSameDeltas(t *testing.T) {
	requireRecordedDeltas(t, "testdata/replay.bin.gz", cluster.Version1, cluster.Version4)  // Recorded by release 0.4.0.
	requireRecordedDeltas(t, "testdata/replay5.bin.gz", cluster.Version5, cluster.Version5) // Recorded by release 0.5.0.
}

// requireRecordedDeltas reads cases that each have a snapshot, a command, and one delta per cluster version.
func requireRecordedDeltas(t *testing.T, path string, firstVersion, lastVersion uint32) {
	file, err := os.Open(path)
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
		for version := firstVersion; version <= lastVersion; version++ {
			expected := &protocol.StateDelta{}
			testutil.RequireNoError(t, protodelim.UnmarshalFrom(reader, expected))
			if firstVersion < lastVersion {
				snapshot.ClusterVersion, snapshot.RequiredVersion = version, version
			}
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
