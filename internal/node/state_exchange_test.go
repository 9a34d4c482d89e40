package node

import (
	"testing"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/stateexchange"
)

func FuzzReceiveSnapshot(f *testing.F) {
	f.Add([]byte{0})
	f.Add(wire.EncodeDelta(nil, clustertest.BuildCluster(3, 3).BuildSnapshot()))
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		loop := &eventLoop{environment: newTestEnvironment(t)}
		loop.states.publishState(&cluster.State{})
		loop.receiveSnapshot(dataplane.Frame{Kind: dataplane.FrameState, Argument: 1, Payload: append([]byte{byte(stateexchange.KindState)}, snapshot...)})
		if frames := loop.inbox.pending.Frames; len(frames) > 0 && frames[0].State == nil {
			t.Fatal("a frame without State was posted")
		}
	})
}
