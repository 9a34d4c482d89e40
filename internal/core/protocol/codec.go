package protocol

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports bytes that are not a valid encoding.
var ErrMalformed = errors.New("malformed encoding")

// AppendUvarints appends each value as a uvarint.
func AppendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendText[Text ~string | ~[]byte](buffer []byte, text Text) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

// decoder reads from a byte slice. After the first error all reads return zero values.
type decoder struct {
	remaining []byte
	hasFailed bool
}

func (d *decoder) markFailed() {
	d.remaining, d.hasFailed = nil, true
}

func (d *decoder) getError() error {
	if d.hasFailed {
		return ErrMalformed
	}
	return nil
}

func (d *decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 {
		d.markFailed()
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

// readByte reads a byte that must be below limit.
func (d *decoder) readByte(limit int) byte {
	if len(d.remaining) == 0 || int(d.remaining[0]) >= limit {
		d.markFailed()
		return 0
	}
	value := d.remaining[0]
	d.remaining = d.remaining[1:]
	return value
}

func (d *decoder) readBool() bool {
	return d.readByte(2) == 1
}

// readCount reads the number of following elements, each of at least minElementSize bytes.
func (d *decoder) readCount(minElementSize int) int {
	count := d.readUvarint()
	if count > uint64(len(d.remaining)/minElementSize) {
		d.markFailed()
		return 0
	}
	return int(count)
}

// readBytes returns a subslice of the input, or nil for an empty value.
func (d *decoder) readBytes() []byte {
	length := d.readCount(1)
	if length == 0 {
		return nil
	}
	value := d.remaining[:length:length]
	d.remaining = d.remaining[length:]
	return value
}

func (d *decoder) readKey(isRequired bool) Key {
	key := ViewKey(d.readBytes())
	if (isRequired || key != "") && !key.IsValid() {
		d.markFailed()
		return ""
	}
	return key
}

func (d *decoder) readPosition() Position {
	return Position{Term: d.readUvarint(), SeqNo: d.readUvarint()}
}

func (d *decoder) readString() string {
	return string(ViewKey(d.readBytes()))
}

// readSlice reads a count and that many elements. It returns nil for an empty slice.
func readSlice[Element any](d *decoder, minElementSize int, readElement func(*decoder) Element) []Element {
	count := d.readCount(minElementSize)
	if count == 0 {
		return nil
	}
	elements := make([]Element, count)
	for i := range elements {
		elements[i] = readElement(d)
	}
	return elements
}
