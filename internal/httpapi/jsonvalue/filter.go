package jsonvalue

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"

	"github.com/tidwall/gjson"
)

// MaxPatternsSize bounds the total length in bytes of a filter's includes, and of its excludes.
const MaxPatternsSize = 4096

// Filter selects object members by their dotted paths. Arrays do not appear in paths.
type Filter struct {
	includes, excludes *regexp.Regexp
	// separator joins the names of a path. In a response filter it is a zero byte, because a name such as
	// scans-2027.01.06 is one element.
	separator byte
}

var (
	sourceWildcards   = strings.NewReplacer(`\*`, `.*`)
	responseWildcards = strings.NewReplacer(`\\\.`, `\.`, `\*\*\.`, `(?:.*\x00)?`, `\*\*`, `.*`, `\*`, `[^\x00]*`, `\.`, `\x00`)
)

// NewSourceFilter returns the filter for _source, in which * matches any text.
func NewSourceFilter(includes, excludes []string) (*Filter, error) {
	return newFilter(includes, excludes, sourceWildcards, '.')
}

// NewResponseFilter returns the filter for filter_path, in which * matches within one name, **
// matches any number of names, a leading - excludes, and \. is a dot within a name.
func NewResponseFilter(patterns []string) (*Filter, error) {
	var includes, excludes []string
	for _, pattern := range patterns {
		pattern = strings.TrimSpace(pattern)
		if excluded, isExclusion := strings.CutPrefix(pattern, "-"); isExclusion {
			excludes = append(excludes, excluded)
		} else {
			includes = append(includes, pattern)
		}
	}
	return newFilter(includes, excludes, responseWildcards, 0)
}

func newFilter(includes, excludes []string, wildcards *strings.Replacer, separator byte) (filter *Filter, err error) {
	filter = &Filter{separator: separator}
	if filter.includes, err = filter.compilePatterns(includes, wildcards); err == nil {
		filter.excludes, err = filter.compilePatterns(excludes, wildcards)
	}
	return filter, err
}

// compilePatterns returns an expression for the matching paths and their descendants, or nil.
func (f *Filter) compilePatterns(patterns []string, wildcards *strings.Replacer) (*regexp.Regexp, error) {
	if len(patterns) == 0 {
		return nil, nil
	}
	alternatives, size := make([]string, len(patterns)), 0
	for i, pattern := range patterns {
		if size += len(pattern) + 1; size > MaxPatternsSize {
			return nil, fmt.Errorf("field patterns exceed the limit of %d bytes", MaxPatternsSize)
		}
		alternatives[i] = wildcards.Replace(regexp.QuoteMeta(pattern))
	}
	return regexp.Compile(fmt.Sprintf(`(?s)^(?:%s)(?:\x%02x|$)`, strings.Join(alternatives, "|"), f.separator))
}

// AppendFiltered appends the selected parts of text, a valid JSON object or array.
func (f *Filter) AppendFiltered(output, text []byte) []byte {
	output, _ = f.appendValue(output, View(text), nil, f.includes == nil)
	return output
}

// appendValue appends the selected parts of value, and reports whether its parent should keep it.
// pathPrefix is the value's path followed by the separator, or empty at the root.
func (f *Filter) appendValue(output []byte, value gjson.Result, pathPrefix []byte, isIncluded bool) (_ []byte, isKept bool) {
	if value.Type != gjson.JSON || (isIncluded && f.excludes == nil) {
		return append(output, value.Raw...), isIncluded
	}
	isObject := value.IsObject()
	output = append(output, value.Raw[0])
	for name, child := range value.ForEach {
		childStart, childPrefix, isChildIncluded := len(output), pathPrefix, isIncluded
		if isObject {
			path := append(pathPrefix, name.Str...)
			if f.excludes != nil && f.excludes.Match(path) {
				continue
			}
			childPrefix, isChildIncluded = append(path, f.separator), isIncluded || f.includes.Match(path)
		}
		if output = AppendSeparator(output); isObject {
			output = append(append(output, name.Raw...), ':')
		}
		var isChildKept bool
		output, isChildKept = f.appendValue(output, child, childPrefix, isChildIncluded)
		// As in OpenSearch, an array drops an object that has no members left.
		if isChildKept && (isObject || !bytes.HasSuffix(output, []byte("{}")) || len(child.Map()) == 0) {
			isKept = true
		} else {
			output = output[:childStart]
		}
	}
	if isObject {
		return append(output, '}'), isKept || isIncluded
	}
	return append(output, ']'), isKept || isIncluded
}
