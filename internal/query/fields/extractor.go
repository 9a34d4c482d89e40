package fields

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"
	"unsafe"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/query/plan"
)

const (
	// MaxFieldCount bounds the fields of an Extractor.
	MaxFieldCount = 64
	// MaxValueCount bounds the values of one document that Extract keeps in memory. VisitValues has no such limit.
	MaxValueCount = 4096
	// The work of converting one value or trying one date format, in the bytes of JSON that take as long to scan.
	valueWork                 = 32
	maxDateWork, dateByteWork = 256, 32
	// memberWork is that of comparing a member's name with one path.
	memberWork = 4
)

// The errors of Extract.
var (
	ErrWorkExhausted = errors.New("the work limit is exhausted")
	ErrTooManyValues = errors.New("the document has more than MaxValueCount values")
)

// ValueVisitor receives one value of a field. A keyword is valid for as long as its document, and any other value only during the call.
type ValueVisitor func(fieldIndex int, value []byte) error

// Extractor reads the values of several fields in one pass over a document. It is not safe for concurrent use.
type Extractor struct {
	// Values has the sorted, distinct values of each field in the last document. They are valid until the next Extract.
	Values [][][]byte
	// MalformedCount counts the values that were skipped because they do not fit their field's type.
	MalformedCount uint64
	// RemainingWork decreases by about one for each scanned byte. An extraction fails once it is negative.
	RemainingWork int
	// Cancellation, unless nil, makes an extraction fail with ErrWorkExhausted once it is set.
	Cancellation *atomic.Bool

	fields []Field
	// keyFields has the bit of each field that is not in the source.
	keyFields uint64
	// collect is the method value of collectValue, which would otherwise be allocated for each document.
	collect    ValueVisitor
	numbers    []byte
	valueCount int
	// visitText, unless nil, gets the JSON of each value instead of visit.
	visitText func(text string)

	// These belong to the current call of VisitValues.
	source string
	visit  ValueVisitor
	number [NumberSize]byte
	err    error
}

// NewExtractor returns an Extractor for at most MaxFieldCount fields.
func NewExtractor(fields []Field, maxWork int) *Extractor {
	e := &Extractor{Values: make([][][]byte, len(fields)), RemainingWork: maxWork, fields: fields}
	for i, field := range fields {
		if field.IsInKey() {
			e.keyFields |= 1 << i
		}
	}
	e.collect = e.collectValue
	return e
}

// GetAllFields returns the bit set of the Extractor's fields.
func (e *Extractor) GetAllFields() uint64 {
	return 1<<len(e.fields) - 1
}

// Extract replaces Values. After an error they are incomplete, and MalformedCount is unchanged.
func (e *Extractor) Extract(document *protocol.Document) error {
	e.numbers, e.valueCount = e.numbers[:0], 0
	for i := range e.Values {
		e.Values[i] = e.Values[i][:0]
	}
	malformedCount := e.MalformedCount
	if err := e.VisitValues(document, e.GetAllFields(), e.collect); err != nil {
		e.MalformedCount = malformedCount
		return err
	}
	for i, values := range e.Values {
		if len(values) > 1 {
			slices.SortFunc(values, bytes.Compare)
			e.Values[i] = slices.CompactFunc(values, bytes.Equal)
		}
	}
	return nil
}

func (e *Extractor) collectValue(fieldIndex int, value []byte) error {
	if e.valueCount++; e.valueCount > MaxValueCount {
		return ErrTooManyValues
	}
	if !e.fields[fieldIndex].IsKeyword() {
		e.numbers = append(e.numbers, value...)
		value = slices.Clip(e.numbers[len(e.numbers)-NumberSize:])
	}
	e.Values[fieldIndex] = append(e.Values[fieldIndex], value)
	return nil
}

// VisitValues passes each value of the fields in the bit set selected to visit, in constant memory, until that fails.
// A path matches nested objects, member names with dots, and the elements of arrays at any level.
//
// A panic becomes an error. Every copy parses the same documents in each flush and merge, so one would otherwise end
// all of their processes, and again after each restart.
func (e *Extractor) VisitValues(document *protocol.Document, selected uint64, visit ValueVisitor) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("internal error in parsing document [%s]: %v", document.Key.GetID(), cause)
		}
		e.source, e.visit = "", nil
	}()
	e.source, e.visit, e.err = unsafe.String(unsafe.SliceData(document.Source), len(document.Source)), visit, nil
	for remaining := selected & e.keyFields; remaining != 0; remaining &= remaining - 1 {
		if i := bits.TrailingZeros64(remaining); e.fields[i].Type == plan.FieldType_FIELD_TYPE_ID {
			e.addValue(1<<i, &gjson.Result{Type: gjson.String, Str: document.Key.GetID()})
		} else if document.HasRouting {
			e.addValue(1<<i, &gjson.Result{Type: gjson.String, Str: document.Key.GetRouting()})
		}
	}
	start := skipSeparators(e.source, 0)
	if selected &^= e.keyFields; selected != 0 && strings.HasPrefix(e.source[start:], "{") && e.chargeWork(len(e.source)) {
		e.visitMembers(start+1, selected, 0)
	}
	return e.err
}

// IsCanceled reports whether Cancellation is set.
func (e *Extractor) IsCanceled() bool {
	return e.Cancellation != nil && e.Cancellation.Load()
}

// chargeWork reports whether the extraction continues.
func (e *Extractor) chargeWork(work int) bool {
	if e.RemainingWork -= work; (e.RemainingWork < 0 || e.IsCanceled()) && e.err == nil {
		e.err = ErrWorkExhausted
	}
	return e.err == nil
}

// visitValue adds the value at offset to the fields in the bit set complete, and searches it for those in the bit set
// partial, whose paths continue at pathOffset. It returns the offset after the value, which has no meaning after an error.
func (e *Extractor) visitValue(offset int, complete, partial uint64, pathOffset int) (end int) {
	source := e.source
	if e.visitText != nil && complete != 0 && source[offset] != '[' {
		end = skipValue(source, offset)
		e.visitText(source[offset:end])
		return end
	}
	switch source[offset] {
	case '[':
		for offset = skipSeparators(source, offset+1); offset < len(source) && source[offset] != ']' && e.err == nil; {
			offset = skipSeparators(source, e.visitValue(offset, complete, partial, pathOffset))
		}
		return min(offset+1, len(source))
	case '{':
		e.MalformedCount += uint64(bits.OnesCount64(complete))
		return skipContent(source, e.visitMembers(offset+1, partial, pathOffset), '{', '}')
	}
	if end = skipValue(source, offset); complete != 0 {
		value := parseScalar(source[offset:end])
		e.addValue(complete, &value)
	}
	return end
}

// parseScalar is gjson.Parse without the conversion of a number, which depends on the field.
func parseScalar(text string) gjson.Result {
	switch {
	case text[0] == '"' && len(text) > 1 && strings.IndexByte(text, '\\') < 0:
		return gjson.Result{Type: gjson.String, Raw: text, Str: text[1 : len(text)-1]}
	case text[0] == '-' || '0' <= text[0] && text[0] <= '9':
		return gjson.Result{Type: gjson.Number, Raw: text}
	}
	return gjson.Parse(text)
}

// visitMembers searches the object that is open at offset, and returns the offset of the first member that it has not read.
func (e *Extractor) visitMembers(offset int, candidates uint64, pathOffset int) int {
	for source := e.source; candidates != 0 && e.chargeWork(memberWork*bits.OnesCount64(candidates)); {
		if offset = skipSeparators(source, offset); offset == len(source) || source[offset] != '"' {
			break
		}
		nameEnd := skipString(source, offset)
		name := parseScalar(source[offset:nameEnd]).Str
		if offset = skipSeparators(source, nameEnd); offset == len(source) {
			break
		}
		complete, partial := e.matchMember(name, candidates, pathOffset)
		if complete|partial == 0 {
			offset = skipValue(source, offset)
			continue
		}
		offset = e.visitValue(offset, complete, partial, pathOffset+len(name)+1)
		// Member names are distinct, so only a path with dots can occur again.
		if strings.IndexByte(name, '.') < 0 {
			candidates &^= complete
		}
	}
	return offset
}

// matchMember returns the candidates whose paths end with name, and those that continue inside that member.
func (e *Extractor) matchMember(name string, candidates uint64, pathOffset int) (complete, partial uint64) {
	for ; candidates != 0; candidates &= candidates - 1 {
		i := bits.TrailingZeros64(candidates)
		if remainder, isMatch := strings.CutPrefix(e.fields[i].Path[pathOffset:], name); isMatch && remainder == "" {
			complete |= 1 << i
		} else if isMatch && remainder[0] == '.' {
			partial |= 1 << i
		}
	}
	return complete, partial
}

// addValue converts a scalar for each field in the bit set selected.
func (e *Extractor) addValue(selected uint64, scalar *gjson.Result) {
	for ; selected != 0; selected &= selected - 1 {
		i, work := bits.TrailingZeros64(selected), valueWork+len(scalar.Raw)
		if format := e.fields[i].Format; format != nil {
			work += min(dateByteWork*len(scalar.Raw), maxDateWork) * format.GetAlternativeCount()
		}
		if !e.chargeWork(work) {
			return
		}
		switch value, status := e.fields[i].convertValue(e.number[:0], scalar); status {
		case statusPresent:
			e.err = e.visit(i, value)
		case statusMalformed:
			e.MalformedCount++
		}
	}
}
