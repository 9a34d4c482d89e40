package rowcache

import (
	"encoding/binary"

	"syncset/internal/core/protocol"
)

const fieldLengthSize = 4

// Row is a sequence of length-prefixed fields: the key or routing prefix that was read, and then the
// key and value of each record.
type Row []byte

// NewRow returns a row without records, which reuses buffer's memory.
func NewRow(buffer []byte, key protocol.Key) Row {
	return appendField(buffer[:0], key)
}

// AppendRecord returns the row with one more record.
func (r Row) AppendRecord(key protocol.Key, value []byte) Row {
	return appendField(appendField(r, key), value)
}

// VisitRecords calls visit until that returns false, and reports whether it never did.
func (r Row) VisitRecords(visit func(protocol.Key, []byte) bool) bool {
	var key, value []byte
	for _, r = r.cutField(); len(r) > 0; {
		key, r = r.cutField()
		if value, r = r.cutField(); !visit(protocol.ViewKey(key), value) {
			return false
		}
	}
	return true
}

// HasRecords reports whether AppendRecord has been called.
func (r Row) HasRecords() bool {
	_, records := r.cutField()
	return len(records) > 0
}

func (r Row) getKey() protocol.Key {
	key, _ := r.cutField()
	return protocol.ViewKey(key)
}

func appendField[Field ~string | ~[]byte](row Row, field Field) Row {
	return append(binary.LittleEndian.AppendUint32(row, uint32(len(field))), field...)
}

func (r Row) cutField() (field []byte, remainder Row) {
	end := fieldLengthSize + binary.LittleEndian.Uint32(r)
	return r[fieldLengthSize:end:end], r[end:]
}
