package mapping

import (
	"bytes"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"syncset/internal/core/document"
)

// Update merges the body of a _mapping request into stored. As in OpenSearch, objects are merged, and any other field that
// the body defines again keeps only its multi-fields. The result defines each field once, in nested properties.
func Update(stored, update []byte) []byte {
	return mergeMappings(stored, update, true)
}

// Override merges the mappings of a create request into those of its template. It is Update, except that a field that is
// defined again loses its multi-fields too.
func Override(template, overrides []byte) []byte {
	return mergeMappings(template, overrides, false)
}

func mergeMappings(base, update []byte, keepsMultiFields bool) []byte {
	root := &mergedField{isContainer: true}
	root.mergeDefinition(gjson.ParseBytes(base), true, true, 0)
	previous := root.appendDefinition(nil, 0)
	root.mergeDefinition(gjson.ParseBytes(update), true, keepsMultiFields, 0)
	if merged := root.appendDefinition(nil, 0); !bytes.Equal(merged, previous) {
		return merged
	}
	return base
}

// mergedField is one field, however its definitions spell its path.
type mergedField struct {
	// parameters is its definition without the children. It is empty for an object that only a dotted name implies.
	parameters  []byte
	isContainer bool
	// childNames has the order of children, which are its properties or its multi-fields.
	childNames []string
	children   map[string]*mergedField
	// hasChildMember is set if a definition had an object of children, even an empty one.
	hasChildMember bool
}

func (f *mergedField) getChildMemberName() string {
	if f.isContainer {
		return "properties"
	}
	return "fields"
}

// mergeDefinition applies a later definition of the field, whose path has depth levels.
func (f *mergedField) mergeDefinition(definition gjson.Result, isContainer, keepsMultiFields bool, depth int) {
	if f.isContainer != isContainer || !isContainer && !keepsMultiFields {
		*f = mergedField{isContainer: isContainer}
	}
	if !definition.IsObject() { // An earlier release stored any definition.
		f.parameters = []byte(definition.Raw)
		return
	}
	parameters := []byte{'{'}
	for name, value := range definition.ForEach {
		if name.Str != f.getChildMemberName() || !value.IsObject() {
			parameters = append(append(append(appendSeparator(parameters), name.Raw...), ':'), value.Raw...)
			continue
		}
		f.hasChildMember = true
		for childName, child := range value.ForEach {
			field, childDepth := f.addChild(childName.Str, depth+1)
			field.mergeDefinition(child, isContainerDefinition(child), keepsMultiFields, childDepth)
		}
	}
	if parameters = append(parameters, '}'); isContainer && len(f.parameters) > 0 {
		parameters, _ = document.Merge(f.parameters, parameters)
	}
	f.parameters = parameters
}

func isContainerDefinition(definition gjson.Result) bool {
	return isContainer(getType(definition))
}

// addChild returns the descendant with a dotted name and its depth, and adds it if it is missing. A name that Parse
// refuses, because it is too deep or leads through a field that is no object, keeps its remaining dots.
func (f *mergedField) addChild(name string, depth int) (_ *mergedField, childDepth int) {
	segment, remainder, isDotted := strings.Cut(name, ".")
	if existing := f.children[segment]; !f.isContainer || depth >= maxPathDepth || existing != nil && !existing.isContainer {
		segment, isDotted = name, false
	}
	child := f.children[segment]
	if child == nil {
		if child = (&mergedField{isContainer: true}); f.children == nil {
			f.children = map[string]*mergedField{}
		}
		f.children[segment], f.childNames, f.hasChildMember = child, append(f.childNames, segment), true
	}
	if isDotted {
		return child.addChild(remainder, depth+1)
	}
	return child, depth
}

func (f *mergedField) appendDefinition(output []byte, depth int) []byte {
	if !f.hasChildMember || len(f.parameters) > 0 && f.parameters[0] != '{' {
		return append(output, f.parameters...)
	}
	if output = append(output, '{'); len(f.parameters) > 0 {
		output = append(output, f.parameters[1:len(f.parameters)-1]...)
	}
	output = append(strconv.AppendQuote(appendSeparator(output), f.getChildMemberName()), ":{"...)
	return append(f.appendChildren(output, "", depth+1), "}}"...)
}

// appendChildren uses dotted names below maxNestedDepth, so that the result stays within the depth of a JSON body.
func (f *mergedField) appendChildren(output []byte, namePrefix string, depth int) []byte {
	const maxNestedDepth = 20
	for _, name := range f.childNames {
		if child := f.children[name]; depth > maxNestedDepth && len(child.parameters) <= len("{}") && len(child.children) > 0 {
			output = child.appendChildren(output, namePrefix+name+".", depth)
		} else {
			output, _ = jsontext.AppendQuote(appendSeparator(output), namePrefix+name) // It replaces invalid UTF-8.
			output = child.appendDefinition(append(output, ':'), depth)
		}
	}
	return output
}

// appendSeparator appends a comma unless output ends with the start of an object.
func appendSeparator(output []byte) []byte {
	if output[len(output)-1] == '{' {
		return output
	}
	return append(output, ',')
}
