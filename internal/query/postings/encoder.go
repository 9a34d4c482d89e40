package postings

import (
	"syncset/internal/core/protocol"
	"syncset/internal/query/fields"
)

// A document gets one overflow posting for a definition if it exceeds one of these limits, so that no write is refused.
// They are part of the stored format.
const (
	// MaxPostingCount bounds the combinations of its values.
	MaxPostingCount = 256
	// MaxValueSize bounds each value, in bytes.
	MaxValueSize = 1024
	// maxKeysSize bounds the bytes of all of its keys, and keysSizePerByte their ratio to the document beyond minKeysSize.
	maxKeysSize, minKeysSize, keysSizePerByte = 256 << 10, 8 << 10, 16
	// These bound the work of the extraction, so that no document can delay a flush by much more than its size.
	baseWork, workPerByte = 256 << 10, 16
)

// Encoder derives the postings of several definitions in one pass over each document. It is not safe for concurrent use.
type Encoder struct {
	// OverflowsArrays gives a document an overflow posting instead of several.
	OverflowsArrays bool

	definitions Definitions
	extractor   *fields.Extractor
	// fieldIndexes has, for each definition, its fields' indexes in extractor.
	fieldIndexes       [][]int
	key, suffix, value []byte
}

// NewEncoder returns an Encoder for definitions.
func NewEncoder(definitions Definitions) *Encoder {
	e := &Encoder{definitions: definitions, fieldIndexes: make([][]int, len(definitions))}
	var distinct []fields.Field
	for i, definition := range definitions {
		for _, field := range definition.Fields {
			index := FindField(distinct, field)
			if index < 0 {
				index, distinct = len(distinct), append(distinct, field)
			}
			e.fieldIndexes[i] = append(e.fieldIndexes[i], index)
		}
	}
	e.extractor = fields.NewExtractor(distinct, 0)
	return e
}

// GetMalformedCount returns the number of values so far that were treated as missing because of their type.
func (e *Encoder) GetMalformedCount() uint64 {
	return e.extractor.MalformedCount
}

// EncodeDocument passes the postings of a live document to add, whose arguments are valid only during the call.
// A definition's postings do not depend on the other definitions.
func (e *Encoder) EncodeDocument(document *protocol.Document, add func(key, value []byte)) {
	e.extractor.RemainingWork = getMaxWork(document)
	isExtracted := e.extractor.Extract(document) == nil
	if !isExtracted && len(e.definitions) > 1 {
		for i := range e.definitions {
			single := NewEncoder(e.definitions[i : i+1])
			single.OverflowsArrays = e.OverflowsArrays
			single.EncodeDocument(document, add)
		}
		return
	}
	e.suffix = fields.AppendComponent(e.suffix[:0], document.Key.GetID(), false)
	if routing := document.Key.GetRouting(); routing != document.Key.GetID() {
		e.suffix = append(e.suffix, routing...)
	}
	e.value = protocol.AppendUvarints(append(e.value[:0], 0), document.Term, document.SeqNo, document.Version)
	for i, definition := range e.definitions {
		flags := FlagOverflows
		if isExtracted {
			flags = e.classifyValues(e.fieldIndexes[i], len(document.Source))
		}
		if document.HasRouting {
			flags |= FlagHasRouting
		}
		if e.value[0] = byte(flags); flags&FlagOverflows != 0 {
			e.key = definition.ID.AppendOverflowPrefix(e.key[:0])
			e.key = append(e.key, e.suffix...)
			add(e.key, e.appendFirstValues(e.value, i, document, isExtracted))
		} else {
			e.key = definition.ID.AppendPrefix(e.key[:0])
			e.addCombinations(e.fieldIndexes[i], add)
		}
	}
}

func getMaxWork(document *protocol.Document) int {
	return baseWork + workPerByte*len(document.Source)
}

// appendFirstValues appends the ValueFilter of a definition's first field.
func (e *Encoder) appendFirstValues(output []byte, definitionIndex int, document *protocol.Document, isExtracted bool) []byte {
	if isExtracted {
		return appendValueFilter(output, e.extractor.Values[e.fieldIndexes[definitionIndex][0]])
	}
	extractor := fields.NewExtractor(e.definitions[definitionIndex].Fields[:1], getMaxWork(document))
	if extractor.Extract(document) != nil {
		return output
	}
	return appendValueFilter(output, extractor.Values[0])
}

// classifyValues returns the flags that depend on the extracted values of one definition.
func (e *Encoder) classifyValues(fieldIndexes []int, sourceSize int) (flags Flags) {
	postingCount, keySize := 1, len(e.suffix)
	for _, index := range fieldIndexes {
		longestSize := 0
		for _, value := range e.extractor.Values[index] {
			longestSize = max(longestSize, len(value))
		}
		keySize += longestSize
		if postingCount *= max(len(e.extractor.Values[index]), 1); postingCount > MaxPostingCount || longestSize > MaxValueSize {
			return FlagOverflows
		}
	}
	switch {
	case postingCount > 1 && e.OverflowsArrays, postingCount*keySize > min(minKeysSize+keysSizePerByte*sourceSize, maxKeysSize):
		return FlagOverflows
	case len(e.extractor.Values[fieldIndexes[len(fieldIndexes)-1]]) > 1:
		return FlagHasSiblings | FlagHasLastArray
	case postingCount > 1:
		return FlagHasSiblings
	}
	return 0
}

// addCombinations completes key with each combination of the values of the remaining fields.
func (e *Encoder) addCombinations(fieldIndexes []int, add func(key, value []byte)) {
	if len(fieldIndexes) == 0 {
		e.key = append(e.key, e.suffix...)
		add(e.key, e.value)
		return
	}
	values, prefixSize := e.extractor.Values[fieldIndexes[0]], len(e.key)
	if len(values) == 0 {
		e.key = fields.AppendMissingComponent(e.key, false)
		e.addCombinations(fieldIndexes[1:], add)
	}
	for _, value := range values {
		e.key = fields.AppendComponent(e.key[:prefixSize], value, false)
		e.addCombinations(fieldIndexes[1:], add)
	}
}
