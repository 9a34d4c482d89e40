package fields

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/query/dates"
	"syncset/internal/query/plan"
)

const (
	// MaxFieldCount bounds the fields of an Extractor.
	MaxFieldCount = 64
	// MaxValueCount bounds the values of one field in a document. With more, all of them are malformed. That does not
	// depend on the Extractor's other fields, so postings and queries agree on it.
	MaxValueCount = 100_000
	// maxValuesSize bounds the memory of one document's values, which takes about 20 full fields to reach.
	maxValuesSize, valueOverheadSize = 4 * protocol.MaxSourceSize, 24
	// The work of converting one value or trying one date format, in the bytes of JSON that take as long to scan.
	valueWork = 32
	dateWork  = 256
	// unknownZoneWork is that of failing to find a time zone.
	unknownZoneWork = 32 << 10
	// memberWork is that of comparing a member's name with one path, or of counting one value.
	memberWork = 4
)

// The errors of Extract.
var (
	ErrWorkExhausted = errors.New("the work limit is exhausted")
	ErrTooManyValues = fmt.Errorf("a document's values in the query's fields take more than %d bytes; query fewer fields", maxValuesSize)
)

// Extractor reads the values of several fields in one pass over a document. It is not safe for concurrent use.
type Extractor struct {
	// Values has the sorted, distinct values of each field in the last document. They are valid until the next Extract.
	Values [][][]byte
	// MalformedCount counts the values that were skipped because they do not fit their field's type or limits.
	MalformedCount uint64
	// RemainingWork decreases by about one for each scanned byte. Extract fails once it is negative.
	RemainingWork int

	fields []Field
	// sourceFields has the bit of each field that is in the source.
	sourceFields uint64
	buffer       []byte
	valueCount   int
	// fieldValueCounts, unless nil, makes visitValue count each field's values instead of converting them.
	fieldValueCounts []int
}

// NewExtractor returns an Extractor for at most MaxFieldCount fields.
func NewExtractor(fields []Field, maxWork int) *Extractor {
	e := &Extractor{Values: make([][][]byte, len(fields)), RemainingWork: maxWork, fields: fields, buffer: make([]byte, 0, 256)}
	for i, field := range fields {
		if field.Type != plan.FieldType_FIELD_TYPE_ID && field.Type != plan.FieldType_FIELD_TYPE_ROUTING {
			e.sourceFields |= 1 << i
		}
	}
	return e
}

// Extract replaces Values. A path matches nested objects, member names with dots, and the elements of arrays at any level.
func (e *Extractor) Extract(document *protocol.Document) error {
	e.buffer, e.valueCount = e.buffer[:0], 0
	for i, field := range e.fields {
		switch e.Values[i] = e.Values[i][:0]; {
		case field.Type == plan.FieldType_FIELD_TYPE_ID:
			e.addValue(i, gjson.Result{Type: gjson.String, Str: document.Key.GetID()})
		case field.Type == plan.FieldType_FIELD_TYPE_ROUTING && document.HasRouting:
			e.addValue(i, gjson.Result{Type: gjson.String, Str: document.Key.GetRouting()})
		}
	}
	if e.sourceFields != 0 {
		root := gjson.Parse(unsafe.String(unsafe.SliceData(document.Source), len(document.Source)))
		e.visitValue(root, 0, e.sourceFields&^e.findOversizedFields(root), 0)
	}
	for i, values := range e.Values {
		if len(values) > 1 {
			slices.SortFunc(values, bytes.Compare)
			e.Values[i] = slices.CompactFunc(values, bytes.Equal)
		}
	}
	return e.getError()
}

// findOversizedFields returns the bits of the fields with more than MaxValueCount values.
func (e *Extractor) findOversizedFields(root gjson.Result) (oversized uint64) {
	if len(root.Raw) < 2*MaxValueCount || strings.Count(root.Raw, ",") < MaxValueCount {
		return 0
	}
	e.fieldValueCounts = make([]int, len(e.fields))
	e.visitValue(root, 0, e.sourceFields, 0)
	for i, count := range e.fieldValueCounts {
		if count > MaxValueCount {
			oversized |= 1 << i
			e.MalformedCount += uint64(count)
		}
	}
	e.fieldValueCounts = nil
	return oversized
}

func (e *Extractor) getError() error {
	switch {
	case e.RemainingWork < 0:
		return ErrWorkExhausted
	case len(e.buffer)+valueOverheadSize*e.valueCount > maxValuesSize:
		return ErrTooManyValues
	}
	return nil
}

// visitValue adds value to the fields in the bit set complete, and searches it for those in the bit set partial,
// whose paths continue at pathOffset.
func (e *Extractor) visitValue(value gjson.Result, complete, partial uint64, pathOffset int) {
	isArray := value.IsArray()
	for remaining := complete; remaining != 0 && !isArray && e.getError() == nil; remaining &= remaining - 1 {
		e.addValue(bits.TrailingZeros64(remaining), value)
	}
	if !isArray && (partial == 0 || !value.IsObject()) {
		return
	}
	if e.RemainingWork -= len(value.Raw); e.getError() != nil {
		return
	}
	value.ForEach(func(name, member gjson.Result) bool {
		if isArray {
			e.visitValue(member, complete, partial, pathOffset)
		} else if memberComplete, memberPartial := e.matchMember(name.Str, partial, pathOffset); memberComplete|memberPartial != 0 {
			e.visitValue(member, memberComplete, memberPartial, pathOffset+len(name.Str)+1)
			// Member names are distinct, so only a path with dots can occur again.
			if !strings.Contains(name.Str, ".") {
				if partial &^= memberComplete; partial == 0 {
					return false
				}
			}
		}
		return e.getError() == nil
	})
}

// matchMember returns the candidates whose paths end with name, and those that continue inside that member.
func (e *Extractor) matchMember(name string, candidates uint64, pathOffset int) (complete, partial uint64) {
	e.RemainingWork -= memberWork * bits.OnesCount64(candidates)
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

func (e *Extractor) addValue(fieldIndex int, value gjson.Result) {
	if e.fieldValueCounts != nil {
		e.fieldValueCounts[fieldIndex]++
		e.RemainingWork -= memberWork
		return
	}
	field, start := e.fields[fieldIndex], len(e.buffer)
	if e.RemainingWork -= valueWork + len(value.Raw); field.Format != nil {
		e.RemainingWork -= dateWork * field.Format.GetAlternativeCount()
	}
	var status valueStatus
	switch e.buffer, status = field.appendValue(e.buffer, value); status {
	case statusPresent:
		e.Values[fieldIndex] = append(e.Values[fieldIndex], e.buffer[start:len(e.buffer):len(e.buffer)])
		e.valueCount++
	case statusMalformed:
		if e.MalformedCount++; field.Format != nil && dates.MayNameZone(value.Str) {
			e.RemainingWork -= unknownZoneWork
		}
	}
}
