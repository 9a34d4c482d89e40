package fields

import "strings"

// These functions find the ends of the elements of valid JSON. gjson finds the end of a container before it visits
// the content, which costs one pass for each level of nesting. For invalid text they return an offset of at most len(text).

// skipSeparators returns the offset of the next name, value or closing bracket.
func skipSeparators(text string, offset int) int {
	for offset < len(text) && (text[offset] <= ' ' || text[offset] == ',' || text[offset] == ':') {
		offset++
	}
	return offset
}

// skipString returns the offset after the string whose opening quote is at offset.
func skipString(text string, offset int) int {
	for {
		distance := strings.IndexByte(text[offset+1:], '"')
		if distance < 0 {
			return len(text)
		}
		offset += 1 + distance
		escapeStart := offset
		for escapeStart > 0 && text[escapeStart-1] == '\\' {
			escapeStart--
		}
		if (offset-escapeStart)%2 == 0 {
			return offset + 1
		}
	}
}

// skipContent returns the offset after the object or array that is open at offset, which is outside of any string.
func skipContent(text string, offset int) int {
	for depth := 1; depth > 0 && offset < len(text); {
		switch text[offset] {
		case '"':
			offset = skipString(text, offset)
			continue
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		}
		offset++
	}
	return offset
}

// skipValue returns the offset after the value that starts at offset.
func skipValue(text string, offset int) int {
	switch text[offset] {
	case '"':
		return skipString(text, offset)
	case '{', '[':
		return skipContent(text, offset+1)
	}
	for offset++; offset < len(text) && text[offset] > ' ' && text[offset] != ',' && text[offset] != '}' && text[offset] != ']'; {
		offset++
	}
	return offset
}
