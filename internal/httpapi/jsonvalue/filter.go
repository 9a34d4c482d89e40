package jsonvalue

import (
	"bytes"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"

	"github.com/tidwall/gjson"
)

// MaxPatternsSize bounds the total length in bytes of a filter's includes, and of its excludes.
const MaxPatternsSize = 4096

// Filter selects object members by their dotted paths. Arrays do not appear in paths.
type Filter struct {
	includes, excludes *syntax.Prog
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

// compilePatterns returns a program for the matching paths, or nil.
func (f *Filter) compilePatterns(patterns []string, wildcards *strings.Replacer) (*syntax.Prog, error) {
	if len(patterns) == 0 {
		return nil, nil
	}
	alternatives, size := make([]string, len(patterns)), -1 // The first pattern has no separator.
	for i, pattern := range patterns {
		if size += len(pattern) + 1; size > MaxPatternsSize {
			return nil, fmt.Errorf("field patterns exceed the limit of %d bytes", MaxPatternsSize)
		}
		alternatives[i] = wildcards.Replace(regexp.QuoteMeta(pattern))
	}
	expression, err := syntax.Parse(strings.Join(alternatives, "|"), syntax.Perl|syntax.DotNL)
	if err != nil {
		return nil, err
	}
	return syntax.Compile(expression.Simplify())
}

// filterRun is the state of one AppendFiltered.
type filterRun struct {
	includes, excludes pathMatcher
	deadline           *Deadline
}

// AppendFiltered appends the selected parts of text, a valid JSON object or array. If deadline expires, the
// appended JSON is valid but wrong, and the caller must discard it.
func (f *Filter) AppendFiltered(output, text []byte, deadline *Deadline) []byte {
	if deadline.IsExpired() {
		return append(output, "{}"...)
	}
	run := filterRun{newPathMatcher(f.includes, f.separator, deadline), newPathMatcher(f.excludes, f.separator, deadline), deadline}
	output, _ = run.appendValue(output, View(text), 0, f.includes == nil)
	return output
}

// appendValue appends the selected parts of value, and reports whether its parent should keep it.
// depth is the number of names in the value's path.
func (f *filterRun) appendValue(output []byte, value gjson.Result, depth int, isIncluded bool) (_ []byte, isKept bool) {
	if value.Type != gjson.JSON || (isIncluded && f.excludes.program == nil) {
		return append(output, value.Raw...), isIncluded
	}
	isObject := value.IsObject()
	output = append(output, value.Raw[0])
	for name, child := range value.ForEach {
		if !f.deadline.AllowScan(len(child.Raw)) {
			break
		}
		childStart, childDepth, isChildIncluded := len(output), depth, isIncluded
		if isObject {
			if f.excludes.program != nil && f.excludes.matchName(depth, name.Str) {
				continue
			}
			childDepth, isChildIncluded = depth+1, isIncluded || f.includes.matchName(depth, name.Str)
		}
		if output = AppendSeparator(output); isObject {
			output = append(append(output, name.Raw...), ':')
		}
		var isChildKept bool
		output, isChildKept = f.appendValue(output, child, childDepth, isChildIncluded)
		// As in OpenSearch, an array drops an object that has no members left.
		if isChildKept && (isObject || !bytes.HasSuffix(output, []byte("{}")) || !child.IsObject() || IsEmpty(child)) {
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
