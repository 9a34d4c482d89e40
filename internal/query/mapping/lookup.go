package mapping

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"
)

// ErrUnmapped is the error of FindField for a name that the mappings do not define.
var ErrUnmapped = errors.New("is not mapped")

// Field is the definition of one mapped field.
type Field struct {
	Type string
	// SourcePath is the dotted path of the field's values in a document. It differs from the name of a multi-field or an alias.
	SourcePath string
	Definition gjson.Result
}

// FindField returns the field with a dotted name, or why its values cannot be read from one path of a document.
func (m *Mappings) FindField(name string) (Field, error) {
	field, err := m.findSource(name)
	if err == nil && isCopyTarget(m.unparsed, 0, field.SourcePath) {
		return Field{}, fmt.Errorf("field [%s] is the target of [copy_to], which is not supported by syncset", name)
	}
	return field, err
}

// findSource is FindField without regard to copy_to.
func (m *Mappings) findSource(name string) (Field, error) {
	field := m.findNode(name)
	if field != nil && field.fieldType == typeAlias {
		field = m.findNode(gjson.Get(field.definition, "path").Str)
	}
	if field == nil {
		return Field{}, fmt.Errorf("field [%s] %w", name, ErrUnmapped)
	}
	source := field
	for source.isMultiField {
		source = source.parent
	}
	for parent := source.parent; parent != nil; parent = parent.parent {
		if parent.fieldType != typeObject || gjson.Get(parent.definition, "enabled").String() == "false" {
			return Field{}, fmt.Errorf("field [%s] is inside [%s], which is not an enabled field of type [object]", name, parent.getPath())
		}
	}
	return Field{Type: field.fieldType, SourcePath: source.getPath(), Definition: gjson.Parse(field.definition)}, nil
}

func (m *Mappings) findNode(name string) (field *node) {
	if m.nodes == nil {
		m = m.parsePath(name)
	}
	for segment := range strings.SplitSeq(name, ".") {
		if field = m.nodes[nodeKey{field, segment}]; field == nil {
			return nil
		}
	}
	return field
}
