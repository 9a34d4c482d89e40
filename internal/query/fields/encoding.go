package fields

import (
	"encoding/binary"
	"math"
)

// A value is a byte string whose order is the order of the field's type. A keyword is its UTF-8 text. Integers, dates
// and booleans use AppendInteger, and the other numbers use AppendFloat. These encodings are part of the wire format and of stored postings.
const (
	// NumberSize is the size in bytes of any value but a keyword.
	NumberSize = 8
	signBit    = 1 << 63
)

// AppendInteger appends the value of number.
func AppendInteger(output []byte, number int64) []byte {
	return binary.BigEndian.AppendUint64(output, uint64(number)^signBit)
}

// DecodeInteger is the inverse of AppendInteger.
func DecodeInteger(value []byte) int64 {
	return int64(binary.BigEndian.Uint64(value) ^ signBit)
}

// AppendFloat appends the value of number. As in OpenSearch, -0.0 is below 0.0.
func AppendFloat(output []byte, number float64) []byte {
	bits := math.Float64bits(number)
	if bits&signBit != 0 {
		return binary.BigEndian.AppendUint64(output, ^bits)
	}
	return binary.BigEndian.AppendUint64(output, bits|signBit)
}

// DecodeFloat is the inverse of AppendFloat.
func DecodeFloat(value []byte) float64 {
	bits := binary.BigEndian.Uint64(value)
	if bits&signBit == 0 {
		return math.Float64frombits(^bits)
	}
	return math.Float64frombits(bits &^ signBit)
}

// GetSuccessor returns the lowest byte string above value.
func GetSuccessor(value []byte) []byte {
	return append(value[:len(value):len(value)], 0)
}

// A key is a sequence of components, and the order of keys is the order of their components. No component is a prefix
// of another. Each starts with one of these tags.
const (
	tagMissingFirst = 1
	tagValue        = 2
	tagMissingLast  = 3
	// tagLimit is above every tag.
	tagLimit = 0xff
)

// A zero byte in a component is followed by one of these.
const (
	markTerminator = 0x01
	markEscape     = 0xff
)

// getMask returns the bits that a component's direction inverts.
func getMask(isDescending bool) byte {
	if isDescending {
		return 0xff
	}
	return 0
}

// AppendComponent appends value to a key.
func AppendComponent[Text ~string | ~[]byte](key []byte, value Text, isDescending bool) []byte {
	mask := getMask(isDescending)
	key = append(key, tagValue)
	for i := range len(value) {
		if key = append(key, value[i]^mask); value[i] == 0 {
			key = append(key, markEscape^mask)
		}
	}
	return append(key, mask, markTerminator^mask)
}

// AppendMissingComponent appends a component that is below or above every value, in either direction.
func AppendMissingComponent(key []byte, isFirst bool) []byte {
	if isFirst {
		return append(key, tagMissingFirst)
	}
	return append(key, tagMissingLast)
}

// AppendKeyLimit makes key higher than every key that starts with its components, and lower than all later keys.
func AppendKeyLimit(key []byte) []byte {
	return append(key, tagLimit)
}

// SplitComponent splits the encoding of the first component from key. Both results are nil if that is malformed.
func SplitComponent(key []byte, isDescending bool) (component, remainder []byte) {
	if len(key) == 0 || key[0] != tagValue {
		return key[:min(1, len(key))], key[min(1, len(key)):]
	}
	mask := getMask(isDescending)
	for i := 1; i+1 < len(key); i++ {
		if key[i] != mask {
			continue
		} else if i++; key[i] == markTerminator^mask {
			return key[:i+1], key[i+1:]
		}
	}
	return nil, nil
}

// IsMissingComponent reports whether a component of SplitComponent has no value.
func IsMissingComponent(component []byte) bool {
	return len(component) <= 1
}

// AppendComponentValue appends the value of a component of SplitComponent that is not missing.
func AppendComponentValue(output, component []byte, isDescending bool) []byte {
	mask, encoded := getMask(isDescending), component[1:len(component)-2]
	for i := 0; i < len(encoded); i++ {
		if output = append(output, encoded[i]^mask); encoded[i] == mask {
			i++
		}
	}
	return output
}

// CutComponent splits the first component from key. value is nil if it is missing or malformed.
func CutComponent(key []byte, isDescending bool) (value, remainder []byte) {
	component, remainder := SplitComponent(key, isDescending)
	if IsMissingComponent(component) {
		return nil, remainder
	}
	return AppendComponentValue(make([]byte, 0, len(component)), component, isDescending), remainder
}
