package engine

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/errgroup"
)

// An upload reads the record stream twice at once, for its checksum and for its body.
func TestConcurrentRecordStreamsAreEqual(t *testing.T) {
	e, m := openEngineWithCopy(t, 0)
	random := rand.New(rand.NewPCG(9, 0))
	for _, number := range random.Perm(5000) {
		e.Apply(1, m.appendScans(random, number, number+1, 10))
	}
	var expected []byte
	for round := range 200 {
		snapshot, err := e.OpenSnapshot(1)
		requireNoError(t, err)
		outputs := make([]bytes.Buffer, min(round+1, 4))
		var writers errgroup.Group
		for i := range outputs {
			writers.Go(func() error { return snapshot.WriteRecords(&outputs[i]) })
		}
		requireNoError(t, writers.Wait())
		snapshot.Close()
		if round == 0 {
			expected = outputs[0].Bytes()
		}
		for i := range outputs {
			if !bytes.Equal(outputs[i].Bytes(), expected) {
				t.Fatalf("stream %d of round %d differs from a stream that was written alone", i, round)
			}
		}
	}
}
