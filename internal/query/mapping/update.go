package mapping

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"syncset/internal/core/document"
)

// Update merges the body of a _mapping request into stored. As in OpenSearch, objects are merged, and any other field that
// the body defines again keeps only its multi-fields. It also keeps an omitted copy_to, since OpenSearch keeps the copied values.
// The result defines each field once, in nested properties unless it is large.
func Update(stored, update []byte) []byte {
	return mergeMappings(stored, update, true)
}

// Override merges the mappings of a create request into those of its template. It is Update, except that a field that is
// defined again loses its multi-fields and copy_to too.
func Override(template, overrides []byte) []byte {
	return mergeMappings(template, overrides, false)
}

func mergeMappings(base, update []byte, keepsMultiFields bool) []byte {
	root := &mergedField{isContainer: true}
	root.mergeDefinition(gjson.ParseBytes(base), true, true, 0)
	// Nesting can make dotted names several times as long, so a large result keeps them.
	const maxNestedSize, sizePerDot = 512 << 10, len(`":{"properties":{"}}`)
	keepsDots := len(base)+len(update)+sizePerDot*(bytes.Count(base, []byte("."))+bytes.Count(update, []byte("."))) > maxNestedSize
	previous := root.appendDefinition(make([]byte, 0, len(base)), 0, keepsDots)
	root.mergeDefinition(gjson.ParseBytes(update), true, keepsMultiFields, 0)
	if merged := root.appendDefinition(make([]byte, 0, len(base)+len(update)), 0, keepsDots); !bytes.Equal(merged, previous) {
		return merged
	}
	return base
}

// EstimateUpdateSize returns about the memory that Parse and Update need for a definition. Each level of a name is a node of their trees.
func EstimateUpdateSize(definition []byte) int {
	const sizePerByte, sizePerNode = 8, 256
	return sizePerByte*len(definition) + sizePerNode*(bytes.Count(definition, []byte("."))+bytes.Count(definition, []byte("{")))
}

// mergedField is one field, however its definitions spell its path.
type mergedField struct {
	name string
	// parameters is its definition without the children. It is empty for an object that only a dotted name implies.
	parameters []byte
	// children are its properties or its multi-fields. childrenByName is nil while they are few, as they are in each level of a dotted name.
	children       []*mergedField
	childrenByName map[string]*mergedField
	isContainer    bool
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
		*f = mergedField{name: f.name, isContainer: isContainer}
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
	if targets := gjson.GetBytes(f.parameters, "copy_to"); !isContainer && targets.Exists() && !definition.Get("copy_to").Exists() {
		parameters = append(append(appendSeparator(parameters), `"copy_to":`...), targets.Raw...)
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
	if existing := f.findChild(segment); !f.isContainer || depth >= maxPathDepth || existing != nil && !existing.isContainer {
		segment, isDotted = name, false
	}
	child := f.findChild(segment)
	if child == nil {
		child = &mergedField{name: segment, isContainer: true}
		f.appendChild(child)
	}
	if isDotted {
		return child.addChild(remainder, depth+1)
	}
	return child, depth
}

func (f *mergedField) findChild(name string) *mergedField {
	if f.childrenByName != nil {
		return f.childrenByName[name]
	} else if i := slices.IndexFunc(f.children, func(child *mergedField) bool { return child.name == name }); i >= 0 {
		return f.children[i]
	}
	return nil
}

func (f *mergedField) appendChild(added *mergedField) {
	const maxUnmappedCount = 8
	if f.children, f.hasChildMember = append(f.children, added), true; len(f.children) <= maxUnmappedCount {
		return
	} else if f.childrenByName == nil {
		f.childrenByName = map[string]*mergedField{}
	}
	for _, child := range f.children[len(f.childrenByName):] {
		f.childrenByName[child.name] = child
	}
}

func (f *mergedField) appendDefinition(output []byte, depth int, keepsDots bool) []byte {
	if !f.hasChildMember || len(f.parameters) > 0 && f.parameters[0] != '{' {
		return append(output, f.parameters...)
	}
	if output = append(output, '{'); len(f.parameters) > 0 {
		output = append(output, f.parameters[1:len(f.parameters)-1]...)
	}
	output = append(strconv.AppendQuote(appendSeparator(output), f.getChildMemberName()), ":{"...)
	return append(f.appendChildren(output, nil, depth+1, keepsDots), "}}"...)
}

// appendChildren uses dotted names below maxNestedDepth, so that the result stays within the depth of a JSON body.
// With keepsDots, it also uses them for each object that only such names have defined.
func (f *mergedField) appendChildren(output []byte, namePrefix []byte, depth int, keepsDots bool) []byte {
	const maxNestedDepth = 20
	for _, child := range f.children {
		name, isDotted := child.name, depth > maxNestedDepth || keepsDots && len(child.parameters) == 0
		if isDotted && len(child.parameters) <= len("{}") && len(child.children) > 0 {
			output = child.appendChildren(output, append(append(namePrefix, name...), '.'), depth, keepsDots)
		} else {
			output, _ = jsontext.AppendQuote(appendSeparator(output), append(namePrefix, name...)) // It replaces invalid UTF-8.
			output = child.appendDefinition(append(output, ':'), depth, keepsDots)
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
