package transfer

import (
	"encoding/binary"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// invalidUTF8Byte occurs in no UTF-8 text.
const invalidUTF8Byte = 0xFF

var utf16ByteOrders = map[string]binary.ByteOrder{"\xFF\xFE": binary.LittleEndian, "\xFE\xFF": binary.BigEndian}

// utf16Decoder converts an invalid code unit to invalidUTF8Byte, so that its line is rejected. The decoder of
// golang.org/x/text would store it as U+FFFD.
type utf16Decoder struct {
	transform.NopResetter
	order binary.ByteOrder
}

// Transform implements transform.Transformer.
func (d utf16Decoder) Transform(output, input []byte, isAtEOF bool) (outputSize, inputSize int, err error) {
	for inputSize < len(input) {
		remaining := input[inputSize:]
		if len(remaining) < 4 && !isAtEOF {
			return outputSize, inputSize, transform.ErrShortSrc
		} else if len(output)-outputSize < utf8.UTFMax {
			return outputSize, inputSize, transform.ErrShortDst
		}
		character, size := d.decodeRune(remaining)
		inputSize += size
		if utf8.ValidRune(character) {
			outputSize += utf8.EncodeRune(output[outputSize:], character)
		} else {
			output[outputSize] = invalidUTF8Byte
			outputSize++
		}
	}
	return outputSize, inputSize, nil
}

// decodeRune returns an invalid rune for a lone surrogate, and for half a code unit.
func (d utf16Decoder) decodeRune(input []byte) (character rune, size int) {
	if len(input) < 2 {
		return -1, len(input)
	}
	character = rune(d.order.Uint16(input))
	if len(input) >= 4 {
		if pair := utf16.DecodeRune(character, rune(d.order.Uint16(input[2:]))); pair != utf8.RuneError {
			return pair, 4
		}
	}
	return character, 2
}
