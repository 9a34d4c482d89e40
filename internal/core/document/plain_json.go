package document

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
)

const (
	// maxPlainNameCount bounds the member names of an object and its ancestors, each of which is compared with its siblings.
	maxPlainNameCount = 128
	// notPlain is the result of a scan that has given up.
	notPlain = -1
)

// plainScanner accepts the common subset of valid JSON several times faster than package jsontext. It gives up on invalid
// text, escapes in member names, surrogate escapes, equal hashes of names and very wide objects.
//
// Each method takes the offset at which its element starts, and returns the offset after it, or notPlain.
type plainScanner struct {
	text []byte
	// nameHashes[:nameCount] belong to the open objects.
	nameHashes [maxPlainNameCount]uint32
	nameCount  int
}

// isPlainObject implies IsValidObject.
func isPlainObject(text []byte) bool {
	s := plainScanner{text: text}
	start, first := s.skipSpace(0)
	if first != '{' {
		return false
	}
	end, _ := s.skipSpace(s.scanObject(start, 1))
	return end == len(text)
}

// skipSpace also returns the next byte, which is zero at the end of the text and for notPlain.
func (s *plainScanner) skipSpace(offset int) (end int, next byte) {
	for ; uint(offset) < uint(len(s.text)); offset++ {
		if next = s.text[offset]; next > ' ' || next != ' ' && next != '\n' && next != '\r' && next != '\t' {
			return offset, next
		}
	}
	return offset, 0
}

// scanValue allows leading space. depth is that of the value's parent.
func (s *plainScanner) scanValue(offset, depth int) int {
	switch offset, first := s.skipSpace(offset); first {
	case '"':
		end, _ := s.scanString(offset)
		return end
	case '{':
		return s.scanObject(offset, depth+1)
	case '[':
		return s.scanArray(offset, depth+1)
	case 't':
		return s.scanLiteral(offset, "true")
	case 'f':
		return s.scanLiteral(offset, "false")
	case 'n':
		return s.scanLiteral(offset, "null")
	default:
		return s.scanNumber(offset)
	}
}

func (s *plainScanner) scanObject(offset, depth int) int {
	if depth > MaxDepth {
		return notPlain
	}
	firstIndex := s.nameCount
	offset, next := s.skipSpace(offset + 1)
	if next == '}' {
		return offset + 1
	}
	for next == '"' {
		end, hasEscape := s.scanString(offset)
		if end == notPlain || hasEscape || s.nameCount == maxPlainNameCount {
			break
		}
		hash := uint32(xxh3.Hash(s.text[offset+1 : end-1]))
		if offset, next = s.skipSpace(end); next != ':' || slices.Contains(s.nameHashes[firstIndex:s.nameCount], hash) {
			break
		}
		s.nameHashes[s.nameCount] = hash
		s.nameCount++
		if offset, next = s.skipSpace(s.scanValue(offset+1, depth)); next == '}' {
			s.nameCount = firstIndex
			return offset + 1
		} else if next != ',' {
			break
		}
		offset, next = s.skipSpace(offset + 1)
	}
	return notPlain
}

func (s *plainScanner) scanArray(offset, depth int) int {
	if depth > MaxDepth {
		return notPlain
	}
	if end, next := s.skipSpace(offset + 1); next == ']' {
		return end + 1
	}
	for {
		var next byte
		if offset, next = s.skipSpace(s.scanValue(offset+1, depth)); next == ']' {
			return offset + 1
		} else if next != ',' {
			return notPlain
		}
	}
}

func (s *plainScanner) scanString(offset int) (end int, hasEscape bool) {
	text := s.text
	for offset = skipPlainWords(text, offset+1); offset < len(text); offset = skipPlainWords(text, offset) {
		size := 1
		switch next := text[offset]; {
		case next == '"':
			return offset + 1, hasEscape
		case next == '\\':
			size, hasEscape = getEscapeSize(text[offset:]), true
		case next < ' ':
			size = 0
		case next >= utf8.RuneSelf:
			if _, size = utf8.DecodeRune(text[offset:]); size == 1 {
				size = 0
			}
		}
		if offset += size; size == 0 {
			break
		}
	}
	return notPlain, hasEscape
}

// skipPlainWords returns the offset of the next quote, backslash, control character or byte above 127, or else one within the last 7 bytes of text.
func skipPlainWords(text []byte, offset int) int {
	const lowBits, highBits, wordSize = 0x0101010101010101, 0x8080808080808080, 8
	for ; offset+wordSize <= len(text); offset += wordSize {
		// A borrow sets the high bit of a matching byte, and can only add false matches after it.
		word := binary.LittleEndian.Uint64(text[offset:])
		if matches := (word | (word - ' '*lowBits) | ((word ^ '"'*lowBits) - lowBits) | ((word ^ '\\'*lowBits) - lowBits)) & highBits; matches != 0 {
			return offset + bits.TrailingZeros64(matches)/wordSize
		}
	}
	return offset
}

// getEscapeSize returns zero unless text starts with a valid escape outside the range from \ud000 to \udfff.
func getEscapeSize(text []byte) int {
	const shortSize, unicodeSize = 2, 6
	switch {
	case len(text) >= shortSize && strings.IndexByte(`"\/bfnrt`, text[1]) >= 0:
		return shortSize
	case len(text) < unicodeSize || text[1] != 'u' || text[2] == 'd' || text[2] == 'D':
		return 0
	}
	for _, digit := range text[shortSize:unicodeSize] {
		if strings.IndexByte("0123456789abcdefABCDEF", digit) < 0 {
			return 0
		}
	}
	return unicodeSize
}

func (s *plainScanner) scanLiteral(offset int, literal string) int {
	if end := offset + len(literal); end <= len(s.text) && string(s.text[offset:end]) == literal {
		return end
	}
	return notPlain
}

func (s *plainScanner) scanNumber(offset int) int {
	if s.getByte(offset) == '-' {
		offset++
	}
	if s.getByte(offset) == '0' {
		offset++
	} else {
		offset = s.scanDigits(offset)
	}
	if s.getByte(offset) == '.' {
		offset = s.scanDigits(offset + 1)
	}
	if next := s.getByte(offset); next != 'e' && next != 'E' {
		return offset
	}
	if sign := s.getByte(offset + 1); sign == '+' || sign == '-' {
		offset++
	}
	return s.scanDigits(offset + 1)
}

// scanDigits requires at least one digit.
func (s *plainScanner) scanDigits(offset int) int {
	end := offset
	for s.getByte(end)-'0' <= 9 {
		end++
	}
	if end == offset {
		return notPlain
	}
	return end
}

// getByte returns zero at the end of the text and for notPlain.
func (s *plainScanner) getByte(offset int) byte {
	if uint(offset) < uint(len(s.text)) {
		return s.text[offset]
	}
	return 0
}
