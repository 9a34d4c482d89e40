package mapping

import (
	"strings"

	"github.com/tidwall/gjson"
)

// View returns Mappings that serve only FindField and VisitStoredFields. They parse just the path to each requested field, so their memory
// does not depend on the size of mappings, whereas that of Parse can be 50 times as large.
func View(mappings gjson.Result) *Mappings {
	return &Mappings{unparsed: mappings.Get("properties")}
}

// parsePath returns the part of a View with the field that has the dotted name, and its parents.
func (m *Mappings) parsePath(name string) *Mappings {
	p := parser{Mappings: &Mappings{nodes: map[nodeKey]*node{}}, selectedPath: strings.SplitN(name, ".", maxPathDepth+1)}
	p.addFields(nil, 0, m.unparsed, false)
	return p.Mappings
}

// countSelectedSegments returns how many of the first segments of a dotted name at depth are on the selected path.
func (p *parser) countSelectedSegments(depth int, name string) (count int) {
	for segment := range strings.SplitSeq(name, ".") {
		if p.selectedPath != nil && (depth+count >= len(p.selectedPath) || p.selectedPath[depth+count] != segment) {
			break
		}
		count++
	}
	return count
}

func hasCopyTarget(definition gjson.Result, path string) bool {
	for _, target := range definition.Get("copy_to").ForEach {
		if target.Str == path {
			return true
		}
	}
	return false
}

// isCopyTarget reports whether a definition in fields, which are at depth, has copy_to with path.
func isCopyTarget(fields gjson.Result, depth int, path string) bool {
	if !fields.IsObject() || !strings.Contains(fields.Raw, "copy_to") && !strings.Contains(fields.Raw, `\u`) {
		return false
	}
	for name, definition := range fields.ForEach {
		fieldDepth, member := depth+1+strings.Count(name.Str, "."), "fields"
		if fieldDepth > maxPathDepth {
			continue
		} else if isContainer(getType(definition)) {
			member = "properties"
		}
		if hasCopyTarget(definition, path) || isCopyTarget(definition.Get(member), fieldDepth, path) {
			return true
		}
	}
	return false
}
