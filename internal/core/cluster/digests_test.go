package cluster

import (
	"encoding/hex"
	"testing"

	"syncset/internal/core/protocol"
)

func TestDigestEncodingIsStable(t *testing.T) {
	state := &State{
		Users:     map[string]*protocol.User{"a": {PasswordHash: []byte{1}, Grants: []*protocol.Grant{{Role: "r", IndexPattern: "*"}}}, "b": {}},
		Templates: map[string]*protocol.Template{"a": {Priority: 7, IndexPatterns: []string{"b", "*"}}},
	}
	for expected, digest := range map[string][]byte{
		"09b51b922107d0d329af7593d9914615338d94628fc41cdc90a1a975066896a1": state.ComputeUsersDigest(),
		"188e3656ad9ae06e160394e048004d17b3bad3f7addd6ab4f23fc8f29cc3906c": state.ComputeTemplatesDigest(),
	} {
		if hex.EncodeToString(digest) != expected {
			t.Errorf("digest=%x, expected %s", digest, expected)
		}
	}
}
