package document

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"syncset/internal/core/invariant"
)

// Merge applies the partial document changes to source. Objects are merged recursively, any other
// value is replaced, and new members are appended. Values are copied as text, so numbers stay
// exact. If no value differs, Merge returns source itself and false. It reads each argument once,
// whatever its depth, and needs about 25 bytes for each member of changes.
func Merge(source, changes []byte) (merged []byte, isChanged bool) {
	merged = make([]byte, 0, len(source)+len(changes))
	merged, isChanged = newReader(source).appendMergedObject(merged, newChangeTree(changes), 0)
	if !isChanged {
		return source, false
	}
	return merged, true
}

// change is one value of a partial document, as offsets into its text.
type change struct {
	nameStart, nameEnd, valueEnd int32
	// subtreeEnd is the index after the value's last descendant.
	subtreeEnd int32
	// unquotedNameEnd is an offset into changeTree.names, which concatenates the unquoted names.
	unquotedNameEnd int32
}

// changeTree has the values of a partial document in preorder. The first is the document itself.
type changeTree struct {
	text, names []byte
	values      []change
	isApplied   []bool
}

func newChangeTree(text []byte) *changeTree {
	const minMemberSize = len(`"":0,`)
	tree := &changeTree{text: text, values: make([]change, 0, 1+min(bytes.Count(text, []byte{':'}), len(text)/minMemberSize))}
	newReader(text).readChange(tree, nil)
	tree.isApplied = make([]bool, len(tree.values))
	return tree
}

func (t *changeTree) getQuotedName(index int32) []byte {
	return t.text[t.values[index].nameStart:t.values[index].nameEnd]
}

func (t *changeTree) getValue(index int32) []byte {
	return bytes.TrimLeft(t.text[t.values[index].nameEnd:t.values[index].valueEnd], ": \t\r\n")
}

// getName takes constant time, so a long name does not slow the comparisons with short ones.
func (t *changeTree) getName(index int32) []byte {
	return t.names[t.values[index-1].unquotedNameEnd:t.values[index].unquotedNameEnd]
}

func (t *changeTree) compareName(index int32, name []byte) int {
	return bytes.Compare(t.getName(index), name)
}

// sortMembers returns the indexes of object's members, ordered by name.
func (t *changeTree) sortMembers(object int32) (members []int32) {
	for member := object + 1; member < t.values[object].subtreeEnd; member = t.values[member].subtreeEnd {
		members = append(members, member)
	}
	slices.SortFunc(members, func(left, right int32) int { return t.compareName(left, t.getName(right)) })
	return members
}

// reader reads JSON that is known to be valid. Its results share the memory of text.
type reader struct {
	*jsontext.Decoder
	text []byte
}

func newReader(text []byte) reader {
	return reader{jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true)), text}
}

func assertValid(err error) {
	if err != nil {
		invariant.ReportViolation("merge input is not valid JSON: %v", err)
	}
}

// readDelimiter returns the offset after the delimiter.
func (r reader) readDelimiter() int64 {
	_, err := r.ReadToken()
	assertValid(err)
	return r.InputOffset()
}

func (r reader) readText() []byte {
	value, err := r.ReadValue()
	assertValid(err)
	return r.text[r.InputOffset()-int64(len(value)) : r.InputOffset()]
}

func unquoteName(quotedName []byte) []byte {
	if !slices.Contains(quotedName, '\\') {
		return quotedName[1 : len(quotedName)-1]
	}
	name, err := jsontext.AppendUnquote(nil, quotedName)
	assertValid(err)
	return name
}

// readChange appends the reader's next value, which directly follows quotedName, to tree.
func (r reader) readChange(tree *changeTree, quotedName []byte) {
	index, nameEnd := len(tree.values), int32(r.InputOffset())
	if quotedName != nil {
		tree.names = append(tree.names, unquoteName(quotedName)...)
	}
	tree.values = append(tree.values, change{nameStart: nameEnd - int32(len(quotedName)), nameEnd: nameEnd, unquotedNameEnd: int32(len(tree.names))})
	if r.PeekKind() == '{' {
		r.readDelimiter()
		for r.PeekKind() != '}' {
			r.readChange(tree, r.readText())
		}
		r.readDelimiter()
	} else {
		r.readText()
	}
	tree.values[index].valueEnd, tree.values[index].subtreeEnd = int32(r.InputOffset()), int32(len(tree.values))
}

// appendMergedObject consumes the reader's next object, and merges changes.values[object] into it.
func (r reader) appendMergedObject(output []byte, changes *changeTree, object int32) (_ []byte, isChanged bool) {
	members := changes.sortMembers(object)
	r.readDelimiter()
	output = append(output, '{')
	for r.PeekKind() != '}' {
		quotedName := r.readText()
		output = appendMemberName(output, quotedName)
		i, hasChange := slices.BinarySearchFunc(members, unquoteName(quotedName), changes.compareName)
		if !hasChange {
			output = append(output, r.readText()...)
			continue
		}
		changes.isApplied[members[i]] = true
		text := changes.getValue(members[i])
		if text[0] == '{' && r.PeekKind() == '{' {
			var isMemberChanged bool
			output, isMemberChanged = r.appendMergedObject(output, changes, members[i])
			isChanged = isChanged || isMemberChanged
		} else if value := r.readText(); areValuesEqual(value, text) {
			output = append(output, value...)
		} else {
			output, isChanged = append(output, text...), true
		}
	}
	r.readDelimiter()
	slices.Sort(members)
	for _, member := range members {
		if !changes.isApplied[member] {
			output, isChanged = append(appendMemberName(output, changes.getQuotedName(member)), changes.getValue(member)...), true
		}
	}
	return append(output, '}'), isChanged
}

func appendMemberName(output, quotedName []byte) []byte {
	if output[len(output)-1] != '{' {
		output = append(output, ',')
	}
	return append(append(output, quotedName...), ':')
}

// areValuesEqual ignores whitespace, member order and string escapes. Numbers are equal only if
// their texts are, because a conversion to float64 would hide a change in a long number.
func areValuesEqual(left, right []byte) bool {
	if isIdentical := bytes.Equal(left, right); isIdentical || left[0] != right[0] {
		return isIdentical
	}
	return bytes.Equal(normalizeValue(left), normalizeValue(right))
}

func normalizeValue(text []byte) []byte {
	if !bytes.ContainsAny(text, "{\\ \t\r\n") {
		return text
	}
	normalized, err := jsontext.AppendFormat(nil, text, jsontext.ReorderRawObjects(true))
	assertValid(err)
	return normalized
}
