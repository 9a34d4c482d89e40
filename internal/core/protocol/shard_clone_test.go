package protocol

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// fillMessage gives every field of message a distinct value that is not the default.
func fillMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); field.Kind() {
		case protoreflect.MessageKind:
			fillMessage(message.Mutable(field).List().AppendMutable().Message())
		case protoreflect.BoolKind:
			message.Set(field, protoreflect.ValueOfBool(true))
		case protoreflect.Uint32Kind:
			message.Set(field, protoreflect.ValueOfUint32(uint32(field.Number())))
		case protoreflect.Int64Kind:
			message.Set(field, protoreflect.ValueOfInt64(int64(field.Number())))
		case protoreflect.BytesKind:
			message.Set(field, protoreflect.ValueOfBytes([]byte{1}))
		default:
			message.Set(field, protoreflect.ValueOfUint64(uint64(field.Number())))
		}
	}
}

func TestCloneAndIsEqualCoverEveryField(t *testing.T) {
	shard := &Shard{}
	fillMessage(shard.ProtoReflect())
	if clone := shard.Clone(); !proto.Equal(clone, shard) || clone.InSync[0] == shard.InSync[0] || !clone.InSync[0].IsEqual(shard.InSync[0]) {
		t.Fatalf("the clone is {%v}, expected a deep copy of {%v}", clone, shard)
	}
	shard.InSync[0].ProtoReflect().Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		changed := shard.Clone().InSync[0]
		if changed.ProtoReflect().Clear(field); changed.IsEqual(shard.InSync[0]) {
			t.Errorf("IsEqual ignores %s", field.Name())
		}
		return true
	})
}
