package wire

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/access"
	"syncset/internal/core/invariant"
	"syncset/internal/core/protocol"
)

// RedactDelta returns a result of EncodeDelta without the password hashes that a gateway with grants must not have.
func RedactDelta(encoded []byte, grants access.Grants) []byte {
	compact := &CompactDelta{}
	data, err := getDecompressor().DecodeAll(encoded, nil)
	if err == nil {
		err = proto.Unmarshal(data, compact)
	}
	if err != nil {
		invariant.ReportViolation("cannot decode a result of EncodeDelta: %v", err)
	}
	for i, user := range compact.Remainder.Users {
		if !grants.CoversAdminGrants(user) {
			compact.Remainder.Users[i] = &protocol.User{Name: user.Name, Grants: user.Grants}
		}
	}
	return getCompressor().EncodeAll(EncodeMessage(compact), nil)
}

// RedactionCache lets the gateways whose grants lead to the same redaction of one delta share it. Its zero value
// is empty, and it is safe for concurrent use.
type RedactionCache[Value any] struct {
	mutex  sync.Mutex
	values map[string]Value
}

// GetValue returns the result of build, which it calls once for each list of administered patterns.
func (c *RedactionCache[Value]) GetValue(grants access.Grants, build func() Value) Value {
	key := fmt.Sprintf("%q", grants.ListAdminPatterns())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.values == nil {
		c.values = map[string]Value{}
	}
	if _, isCached := c.values[key]; !isCached {
		c.values[key] = build()
	}
	return c.values[key]
}
