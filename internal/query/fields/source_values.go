package fields

import (
	"errors"
	"math"

	"syncset/internal/core/protocol"
	"syncset/internal/query/plan"
)

var errVisitEnded = errors.New("the visitor has ended the extraction")

// VisitSourceValues passes the JSON of each value that a query finds at a dotted path to visit, without converting it.
// That includes nulls and objects. It returns false once visit does.
func VisitSourceValues(source []byte, path string, visit func(value string) bool) (isComplete bool) {
	e := NewExtractor([]Field{{Field: &plan.Field{Path: path}}}, math.MaxInt)
	e.visitText = func(text string) {
		if !visit(text) {
			e.err = errVisitEnded
		}
	}
	return e.VisitValues(&protocol.Document{Source: source}, e.GetAllFields(), nil) == nil
}
