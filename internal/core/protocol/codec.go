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

// Decoder reads from a byte slice. After the first error all reads return zero values, and Remaining is empty.
type Decoder struct {
	Remaining []byte
	HasFailed bool
}

func (d *Decoder) markFailed() {
	d.Remaining, d.HasFailed = nil, true
}

func (d *Decoder) getError() error {
	if d.HasFailed {
		return ErrMalformed
	}
	return nil
}

// ReadUvarint reads one value of AppendUvarints.
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.Remaining)
	if size <= 0 {
		d.markFailed()
		return 0
	}
	d.Remaining = d.Remaining[size:]
	return value
}

// readByte reads a byte that must be below limit.
func (d *Decoder) readByte(limit int) byte {
	if len(d.Remaining) == 0 || int(d.Remaining[0]) >= limit {
		d.markFailed()
		return 0
	}
	value := d.Remaining[0]
	d.Remaining = d.Remaining[1:]
	return value
}

func (d *Decoder) readBool() bool {
	return d.readByte(2) == 1
}

// readCount reads the number of following elements, each of at least minElementSize bytes.
func (d *Decoder) readCount(minElementSize int) int {
	count := d.ReadUvarint()
	if count > uint64(len(d.Remaining)/minElementSize) {
		d.markFailed()
		return 0
	}
	return int(count)
}

// readBytes returns a subslice of the input, or nil for an empty value.
func (d *Decoder) readBytes() []byte {
	length := d.readCount(1)
	if length == 0 {
		return nil
	}
	value := d.Remaining[:length:length]
	d.Remaining = d.Remaining[length:]
	return value
}

func (d *Decoder) readKey(isRequired bool) Key {
	key := ViewKey(d.readBytes())
	if (isRequired || key != "") && !key.IsValid() {
		d.markFailed()
		return ""
	}
	return key
}

// ReadPosition reads a term and a sequence number.
func (d *Decoder) ReadPosition() Position {
	return Position{Term: d.ReadUvarint(), SeqNo: d.ReadUvarint()}
}

func (d *Decoder) readString() string {
	return string(ViewKey(d.readBytes()))
}

// readSlice reads a count and that many elements. It returns nil for an empty slice.
func readSlice[Element any](d *Decoder, minElementSize int, readElement func(*Decoder) Element) []Element {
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
