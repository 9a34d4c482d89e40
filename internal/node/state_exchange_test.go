package node

import (
	"testing"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/stateexchange"
)

func FuzzDecodeStateMessage(f *testing.F) {
	snapshot := wire.EncodeDelta(nil, clustertest.BuildCluster(3, 3).BuildSnapshot())
	for kind := range byte(stateexchange.KindState + 2) {
		f.Add([]byte{kind})
		f.Add(append([]byte{kind}, snapshot...))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		message, err := decodeStateMessage(1, payload)
		if err == nil && (message.Kind > stateexchange.KindState || (message.State != nil) != (message.Kind == stateexchange.KindState)) {
			t.Fatalf("message=%+v, expected a known kind, and a state exactly for KindState", message)
		}
	})
}
