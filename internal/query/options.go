package query

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// neutralOptions have the values at which they change no result. Some clients send them with every clause.
var neutralOptions = map[string][]string{
	"boost": {"1", "1.0"}, "adjust_pure_negative": {"true"}, "case_insensitive": {"false"}, "relation": {"intersects", "INTERSECTS"},
	"keyed": {"false"}, "show_term_doc_count_error": {"false"},
}

func isNeutralOption(name string, value gjson.Result) bool {
	return slices.Contains(neutralOptions[name], value.String())
}

// parseOptions returns the members of object, which must have one of names or be neutral. owner describes object in errors.
func parseOptions(object gjson.Result, owner string, names ...string) (map[string]gjson.Result, error) {
	if !object.IsObject() {
		return nil, newSyntaxError("%s is %s, expected an object", owner, object.Raw)
	}
	options := map[string]gjson.Result{}
	for name, value := range object.ForEach {
		if slices.Contains(names, name.Str) {
			options[name.Str] = value
		} else if !isNeutralOption(name.Str, value) {
			return nil, newUnsupportedError("[%s] in %s", name.Str, owner)
		}
	}
	return options, nil
}

// getOnlyMember returns the member of an object that has exactly one, apart from neutral options.
func getOnlyMember(object gjson.Result, ignoresNeutralOptions bool) (name string, value gjson.Result, isSingle bool) {
	memberCount := 0
	for key, member := range object.ForEach {
		if !ignoresNeutralOptions || !isNeutralOption(key.Str, member) {
			name, value, memberCount = key.Str, member, memberCount+1
		}
	}
	return name, value, memberCount == 1 && object.IsObject()
}

// forEachElement visits the elements of an array, or any other value but null as one element, until the first error.
func forEachElement(value gjson.Result, visit func(gjson.Result) error) (err error) {
	if value.IsArray() {
		value.ForEach(func(_, element gjson.Result) bool {
			err = visit(element)
			return err == nil
		})
	} else if value.Type != gjson.Null {
		err = visit(value)
	}
	return err
}

// parseCount returns defaultCount for an absent option.
func parseCount(options map[string]gjson.Result, name string, defaultCount, minCount int) (int, error) {
	value, isPresent := options[name]
	if !isPresent {
		return defaultCount, nil
	}
	count, err := strconv.ParseInt(value.String(), 10, 32)
	if err != nil || int(count) < minCount {
		return 0, newSyntaxError("[%s] is %s, expected an integer of at least %d", name, value.Raw, minCount)
	}
	return int(count), nil
}

// parseDirection parses asc or desc in any case.
func parseDirection(value gjson.Result) (isDescending bool, err error) {
	isDescending = strings.EqualFold(value.Str, "desc")
	if !isDescending && !strings.EqualFold(value.Str, "asc") {
		err = newSyntaxError("order is %s, expected [asc] or [desc]", value.Raw)
	}
	return isDescending, err
}

// formatFloat prints number as Java does, whose text OpenSearch compares with a keyword and puts in responses.
func formatFloat(number float64, bitSize int) string {
	format := byte('f')
	if magnitude := max(number, -number); magnitude != 0 && (magnitude < 1e-3 || magnitude >= 1e7) {
		format = 'E'
	}
	mantissa, exponentText, hasExponent := strings.Cut(strconv.FormatFloat(number, format, -1, bitSize), "E")
	if !strings.Contains(mantissa, ".") {
		mantissa += ".0"
	}
	if exponent, _ := strconv.Atoi(exponentText); hasExponent {
		return mantissa + "E" + strconv.Itoa(exponent)
	}
	return mantissa
}
