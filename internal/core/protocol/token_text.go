package protocol

import (
	"encoding/base64"
	"strconv"
	"strings"
)

// EncodeTokenText returns the form of an encoded CursorToken that clients see.
func EncodeTokenText(encoded []byte) string {
	return base64.RawURLEncoding.EncodeToString(encoded)
}

// DecodeTokenText is DecodeCursorToken for the output of EncodeTokenText.
func DecodeTokenText(text string) (CursorToken, error) {
	encoded, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil {
		return CursorToken{}, ErrMalformed
	}
	return DecodeCursorToken(encoded)
}

// ParseShardRange parses a shard number, or a range such as 0-31 that includes both ends.
func ParseShardRange(text string) (first, last uint64, isValid bool) {
	bounds := strings.SplitN(text, "-", 2)
	first, firstError := strconv.ParseUint(bounds[0], 10, 31)
	last, lastError := strconv.ParseUint(bounds[len(bounds)-1], 10, 31)
	return first, last, firstError == nil && lastError == nil && first <= last
}
