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

// skipString returns the offset after the string whose opening quote or other character is at offset.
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

// skipStrings returns end if that offset is outside of any string, as offset is. Otherwise it returns the offset after that string.
func skipStrings(text string, offset, end int) int {
	if part := text[offset:end]; strings.IndexByte(part, '\\') < 0 {
		if strings.Count(part, `"`)%2 == 0 {
			return end
		}
		return skipString(text, end)
	}
	for offset < end {
		distance := strings.IndexByte(text[offset:end], '"')
		if distance < 0 {
			return end
		}
		offset = skipString(text, offset+distance)
	}
	return offset
}

// skipContent returns the offset after the object or array that is open at offset, which is outside of any string.
// It visits only the brackets of that kind, which vector instructions find.
func skipContent(text string, offset int, opening, closing byte) int {
	for depth, nextClosing := 1, -1; depth > 0; {
		if nextClosing < offset {
			distance := strings.IndexByte(text[offset:], closing)
			if distance < 0 {
				return len(text)
			}
			nextClosing = offset + distance
		}
		bracket, step := nextClosing, -1
		if distance := strings.IndexByte(text[offset:nextClosing], opening); distance >= 0 {
			bracket, step = offset+distance, 1
		}
		if offset = skipStrings(text, offset, bracket); offset == bracket {
			depth, offset = depth+step, offset+1
		}
	}
	return offset
}

// skipValue returns the offset after the value that starts at offset.
func skipValue(text string, offset int) int {
	switch text[offset] {
	case '"':
		return skipString(text, offset)
	case '{':
		return skipContent(text, offset+1, '{', '}')
	case '[':
		return skipContent(text, offset+1, '[', ']')
	}
	for offset++; offset < len(text) && text[offset] > ' ' && text[offset] != ',' && text[offset] != '}' && text[offset] != ']'; {
		offset++
	}
	return offset
}
