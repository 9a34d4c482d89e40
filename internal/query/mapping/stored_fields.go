package mapping

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// StoredField is a field with "store": true, or an alias of one.
type StoredField struct {
	Name string
	// SourcePaths has the dotted paths of its values in a document: those with copy_to to it, and then its own.
	SourcePaths []string
	// NullValue is the JSON that replaces a null, or empty.
	NullValue string
}

// scanCount plain scans of some definitions take about as long as parsing them.
const scanCount = 8

// definitionWalker visits the fields that hold values of the document itself, and so none inside a nested or disabled object.
type definitionWalker struct {
	// allowScan precedes each scan of size bytes, and can end the walk.
	allowScan func(size int) bool
	// keywords select the definitions that contain one of them.
	keywords []string
	// visit gets a name whose first sourceSize bytes are the path of its values. It is valid only during the call.
	visit func(name []byte, sourceSize int, definition gjson.Result) bool
}

// walkFields reports whether the walk continues. sourceSize is zero unless fields are multi-fields.
func (w *definitionWalker) walkFields(fields gjson.Result, prefix []byte, sourceSize int) bool {
	if !fields.IsObject() {
		return true
	} else if !w.allowScan(scanCount * len(fields.Raw)) {
		return false
	}
	for member, definition := range fields.ForEach {
		hasKeyword := func(keyword string) bool { return strings.Contains(definition.Raw, keyword) }
		if !slices.ContainsFunc(w.keywords, hasKeyword) && !hasKeyword(`\u`) {
			continue
		}
		name, continues := append(prefix, member.Str...), true
		if fieldType := getType(definition); !isContainer(fieldType) {
			size := sourceSize
			if size == 0 {
				size = len(name)
			}
			continues = w.visit(name, size, definition) && w.walkFields(definition.Get("fields"), append(name, '.'), size)
		} else if fieldType == typeObject && definition.Get("enabled").String() != "false" {
			continues = w.walkFields(definition.Get("properties"), append(name, '.'), 0)
		}
		if !continues {
			return false
		}
	}
	return true
}

// VisitStoredFields passes the stored fields whose names are selected to visit, until that or allowScan returns false.
// allowScan precedes each scan of size bytes. A name is repeated if the mappings define it twice.
func (m *Mappings) VisitStoredFields(isSelected func(name string) bool, allowScan func(size int) bool, visit func(StoredField) bool) {
	hasCopies := strings.Contains(m.unparsed.Raw, "copy_to") || strings.Contains(m.unparsed.Raw, `\u`)
	walker := definitionWalker{allowScan: allowScan, keywords: []string{"store", typeAlias}}
	walker.visit = func(name []byte, sourceSize int, definition gjson.Result) bool {
		if !allowScan(len(name)) {
			return false
		}
		stored := StoredField{Name: string(name)}
		if !isSelected(stored.Name) {
			return true
		}
		path := stored.Name[:sourceSize]
		if getType(definition) == typeAlias {
			if !allowScan(scanCount * len(m.unparsed.Raw)) {
				return false
			}
			target, err := m.findSource(stored.Name)
			if path, definition = target.SourcePath, target.Definition; err != nil {
				return true
			}
		}
		if !definition.Get("store").Bool() {
			return true
		} else if nullValue := definition.Get("null_value"); nullValue.Type != gjson.Null {
			stored.NullValue = nullValue.Raw
		}
		if hasCopies {
			stored.SourcePaths = m.listCopySources(path, allowScan)
		}
		stored.SourcePaths = append(stored.SourcePaths, path)
		return visit(stored)
	}
	walker.walkFields(m.unparsed, nil, 0)
}

func (m *Mappings) listCopySources(targetPath string, allowScan func(size int) bool) (paths []string) {
	walker := definitionWalker{allowScan: allowScan, keywords: []string{"copy_to"}}
	walker.visit = func(name []byte, sourceSize int, definition gjson.Result) bool {
		if sourceSize == len(name) && hasCopyTarget(definition, targetPath) {
			paths = append(paths, string(name))
		}
		return true
	}
	walker.walkFields(m.unparsed, nil, 0)
	return paths
}
