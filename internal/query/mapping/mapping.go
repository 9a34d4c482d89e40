// Package mapping parses the field definitions of an index's mappings, and checks new ones by OpenSearch's rules.
package mapping

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"syncset/internal/query/dates"
)

// maxPathDepth bounds the dotted levels of a field's name.
const maxPathDepth = 100

// The types that have properties.
const (
	typeObject = "object"
	typeNested = "nested"
)

const typeAlias = "alias"

// knownTypes are the field types of OpenSearch 3.5, with the plugins of its standard distribution.
var knownTypes = strings.Fields(`alias binary boolean byte completion constant_keyword date date_nanos date_range derived double
	double_range flat_object float float_range geo_point geo_shape half_float integer integer_range ip ip_range join keyword knn_vector
	long long_range match_only_text nested object percolator rank_feature rank_features scaled_float search_as_you_type semantic short
	sparse_vector text token_count unsigned_long version wildcard xy_point xy_shape annotated_text icu_collation_keyword murmur3`)

// Mappings is the tree of an index's fields. It is immutable, and refers to the JSON text that it was parsed from.
type Mappings struct {
	nodes map[nodeKey]*node
	// ordered has every parent before its children.
	ordered []*node
	// unparsed has the top-level properties. A View has nothing else.
	unparsed gjson.Result
}

type nodeKey struct {
	parent *node
	name   string
}

type node struct {
	nodeKey
	fieldType string
	// definition is JSON text, without the content of its properties. It is empty for an object that only a dotted name implies.
	definition   string
	isMultiField bool
}

func (n *node) getPath() string {
	if n.parent == nil {
		return n.name
	}
	return n.parent.getPath() + "." + n.name
}

// Parse returns the fields of mappings, and the first problem for which OpenSearch would refuse them. The result
// is usable despite an error, because earlier releases stored any definition.
func Parse(mappings gjson.Result) (*Mappings, error) {
	p := parser{Mappings: &Mappings{nodes: map[nodeKey]*node{}, unparsed: mappings.Get("properties")}}
	p.addFields(nil, 0, p.unparsed, false)
	return p.Mappings, p.err
}

type parser struct {
	*Mappings
	// selectedPath, unless nil, has the segments of the only name whose nodes are added.
	selectedPath []string
	err          error
}

func (p *parser) reportProblem(field *node, format string, arguments ...any) {
	if p.err == nil {
		p.err = fmt.Errorf("field [%.200s] %s", field.getPath(), fmt.Sprintf(format, arguments...))
	}
}

func (p *parser) addFields(parent *node, depth int, fields gjson.Result, areMultiFields bool) {
	if !fields.IsObject() {
		if fields.Exists() && p.err == nil {
			p.err = fmt.Errorf("[properties] or [fields] is %.100s, expected an object", fields.Raw)
		}
		return
	}
	for name, definition := range fields.ForEach {
		fieldDepth := depth + 1 + strings.Count(name.Str, ".")
		if fieldDepth > maxPathDepth {
			p.reportProblem(&node{nodeKey: nodeKey{parent, name.Str}}, "has %d levels, expected at most %d", fieldDepth, maxPathDepth)
			continue
		}
		selectedCount := p.countSelectedSegments(depth, name.Str)
		if selectedCount == 0 {
			continue
		}
		field, segments := parent, strings.Split(name.Str, ".")
		for _, segment := range segments[:min(selectedCount, len(segments)-1)] {
			field = p.addNode(node{nodeKey: nodeKey{field, segment}, fieldType: typeObject})
		}
		if selectedCount < len(segments) {
			continue
		}
		parameters, properties := separateProperties(definition)
		field = p.addNode(node{nodeKey{field, segments[len(segments)-1]}, getType(parameters), parameters.Raw, areMultiFields})
		if isContainer(field.fieldType) {
			p.addFields(field, fieldDepth, properties, false)
		} else {
			p.addFields(field, fieldDepth, parameters.Get("fields"), true)
		}
	}
}

// separateProperties empties the properties of definition, which each lookup of a parameter would scan again.
func separateProperties(definition gjson.Result) (parameters, properties gjson.Result) {
	if properties = gjson.Get(definition.Raw, "properties"); !properties.IsObject() {
		return definition, properties
	}
	return gjson.Parse(definition.Raw[:properties.Index] + "{}" + definition.Raw[properties.Index+len(properties.Raw):]), properties
}

// getType returns "" for a definition without a type.
func getType(definition gjson.Result) (fieldType string) {
	for name, value := range definition.ForEach {
		switch name.Str {
		case "type":
			return value.Str
		case "properties", "enabled":
			fieldType = typeObject
		}
	}
	return fieldType
}

func isContainer(fieldType string) bool {
	return fieldType == typeObject || fieldType == typeNested
}

// addNode returns the existing node if a dotted and a nested name define the same field.
func (p *parser) addNode(added node) *node {
	switch {
	case added.fieldType == "":
		p.reportProblem(&added, "has the definition %.100s, expected an object with a [type]", added.definition)
	case !slices.Contains(knownTypes, added.fieldType):
		p.reportProblem(&added, "has the unknown type [%.100s]", added.fieldType)
	case strings.TrimSpace(added.name) == "":
		p.reportProblem(&added, "has an empty name")
	}
	existing := p.nodes[added.nodeKey]
	switch {
	case existing == nil:
		p.nodes[added.nodeKey], p.ordered = &added, append(p.ordered, &added)
		return &added
	case !areTypesCompatible(existing, &added):
		p.reportProblem(&added, "has both the type [%s] and the type [%s]", existing.fieldType, added.fieldType)
	}
	if added.definition != "" { // A merge appends the newer spelling.
		existing.fieldType, existing.definition = added.fieldType, added.definition
	}
	return existing
}

func areTypesCompatible(left, right *node) bool {
	isImplied := left.definition == "" || right.definition == ""
	return left.fieldType == right.fieldType || isImplied && isContainer(left.fieldType) && isContainer(right.fieldType)
}

// fixedParameters have their defaults. They determine the values of a field, so they cannot change.
var fixedParameters = [][2]string{
	{"format", dates.DefaultFormat}, {"null_value", ""}, {"normalizer", ""}, {"scaling_factor", ""}, {"enabled", "true"},
}

// requiredParameters have their defaults. As in OpenSearch, an update cannot reset one by omitting it, because stored
// values would vanish from searches.
var requiredParameters = [][2]string{{"format", dates.DefaultFormat}, {"locale", ""}, {"print_format", ""}, {"store", "false"}}

// checkRequiredParameters returns an error if updated omits one that is not at its default in stored.
func checkRequiredParameters(stored, updated *node) error {
	for _, parameter := range requiredParameters {
		name, defaultValue := parameter[0], parameter[1]
		if before := cmp.Or(gjson.Get(stored.definition, name).String(), defaultValue); before != defaultValue && !gjson.Get(updated.definition, name).Exists() {
			return fmt.Errorf("field [%s] has the parameter [%s] with the value [%.200s], which its new definition must not omit", updated.getPath(), name, before)
		}
	}
	return nil
}

func isSupportedFormat(text string) bool {
	_, err := dates.ParseFormat(text)
	return err == nil
}

// checkAliases returns an error if the path of an alias in update is no concrete field of update or of m.
func (m *Mappings) checkAliases(update *Mappings) error {
	for _, alias := range update.ordered {
		if alias.fieldType != typeAlias {
			continue
		}
		path := gjson.Get(alias.definition, "path").Str
		if target := cmp.Or(update.findNode(path), m.findNode(path)); target == nil || target.fieldType == typeAlias || isContainer(target.fieldType) {
			return fmt.Errorf("alias [%.200s] has the path [%.200s], expected a mapped field that is neither an alias nor an object", alias.getPath(), path)
		}
	}
	return nil
}

// iterateCounterparts yields each node of update, and the node of m with its path or nil.
func (m *Mappings) iterateCounterparts(update *Mappings) iter.Seq2[*node, *node] {
	return func(yield func(updated, stored *node) bool) {
		counterparts := map[*node]*node{}
		for _, updated := range update.ordered {
			var stored *node
			if parent := counterparts[updated.parent]; parent != nil || updated.parent == nil {
				stored = m.nodes[nodeKey{parent, updated.name}]
			}
			if stored != nil {
				counterparts[updated] = stored
			}
			if !yield(updated, stored) {
				return
			}
		}
	}
}

// IsRedefinedBy reports whether update can change the result of a search that m accepts. That also holds if m
// already includes update, so that the retry of such an update is recognized.
func (m *Mappings) IsRedefinedBy(update *Mappings) bool {
	for updated, stored := range m.iterateCounterparts(update) {
		if stored != nil && !isContainer(stored.fieldType) || gjson.Get(updated.definition, "copy_to").Exists() {
			return true
		}
	}
	return false
}

// CheckUpdate returns an error if update changes the type of a field of m, or a parameter that determines its values.
// A field that an earlier release stored without a known type can get any.
func (m *Mappings) CheckUpdate(update *Mappings) error {
	for updated, stored := range m.iterateCounterparts(update) {
		if stored == nil || !slices.Contains(knownTypes, stored.fieldType) {
			continue
		}
		if !areTypesCompatible(stored, updated) || updated.fieldType == typeNested && stored.fieldType != typeNested {
			return fmt.Errorf("field [%s] cannot change from type [%s] to [%s]", updated.getPath(), stored.fieldType, updated.fieldType)
		}
		for _, parameter := range fixedParameters {
			name, defaultValue := parameter[0], parameter[1]
			before, after := cmp.Or(gjson.Get(stored.definition, name).String(), defaultValue), cmp.Or(gjson.Get(updated.definition, name).String(), defaultValue)
			// An object that omits enabled keeps it. A format that no query can use has determined no value yet.
			isKept := name == "enabled" && !gjson.Get(updated.definition, name).Exists()
			if before != after && !isKept && (name != "format" || isSupportedFormat(before)) {
				return fmt.Errorf("parameter [%s] of field [%s] cannot change from [%s] to [%s]", name, updated.getPath(), before, after)
			}
		}
		if isContainer(stored.fieldType) {
			continue // Update merges its parameters.
		} else if err := checkRequiredParameters(stored, updated); err != nil {
			return err
		}
	}
	return m.checkAliases(update)
}
