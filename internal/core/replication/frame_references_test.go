package replication

import (
	"runtime"
	"testing"
	"weak"

	"syncset/internal/core/protocol"
)

// decodeBesideLargeDocument returns the decoded message of appendMessage, and a weak pointer to its frame.
func decodeBesideLargeDocument(t *testing.T, appendMessage func([]byte) []byte) (*protocol.Frame, weak.Pointer[byte]) {
	encoded, frame := appendMessage(make([]byte, 0, 300<<10)), &protocol.Frame{}
	if err := frame.Decode(encoded); err != nil {
		t.Fatal(err)
	}
	return frame, weak.Make(&encoded[0])
}

func TestWaitingMessagesReleaseTheirFrames(t *testing.T) {
	key := protocol.NewKey("parcel", "scan")
	deliverAttempt := func(t *testing.T, f *hostFixture, attempt protocol.Attempt) weak.Pointer[byte] {
		frame, pointer := decodeBesideLargeDocument(t, attempt.AppendTo)
		f.deliverAttempt(1, frame.Attempts[0])
		return pointer
	}
	write := protocol.Attempt{Writes: []protocol.Write{{Key: key, Source: []byte("{}")}}}
	for name, deliverMessage := range map[string]func(*testing.T, *hostFixture) weak.Pointer[byte]{
		"uncommitted write": func(t *testing.T, f *hostFixture) weak.Pointer[byte] {
			pointer := deliverAttempt(t, f, write)
			f.completeJob()
			f.completeSync()
			return pointer
		},
		"write behind a lookup": func(t *testing.T, f *hostFixture) weak.Pointer[byte] {
			f.deliverAttempt(2, write)
			return deliverAttempt(t, f, write)
		},
		"unconfirmed read": func(t *testing.T, f *hostFixture) weak.Pointer[byte] {
			return deliverAttempt(t, f, protocol.Attempt{Read: &protocol.Read{Keys: []protocol.Key{key}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture()
			f.ApplyState(buildStateOfThreeNodes(1, func(*protocol.StateDelta) {}), 1, nil, true)
			pointer := deliverMessage(t, f)
			for range 3 {
				f.advanceClock(detachInterval)
			}
			p := f.findPrimary(1)
			f.appends, f.jobs = nil, nil // The fixture's records refer to the frame too.
			if runtime.GC(); pointer.Value() != nil || len(p.queuedWrites)+len(p.uncommitted)+len(p.unconfirmed) == 0 {
				t.Errorf("isFrameAlive=%t, expected a waiting message without its frame", pointer.Value() != nil)
			}
			runtime.KeepAlive(f)
		})
	}
}
