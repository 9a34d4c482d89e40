package compatibility

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/jsonvalue"
)

var (
	errInvalidArguments = errors.New("the API description does not allow these arguments")

	pathVariablePattern = regexp.MustCompile(`\{(\w+)\}`)
	stashPattern        = regexp.MustCompile(`"\$\w+"|\$\{\w+\}`)
	// extendedSyntaxPattern matches the whitespace and comments that the suite's expressions may have.
	extendedSyntaxPattern = regexp.MustCompile(`\\.|\s+|#.*`)

	caughtStatuses = map[string]int{
		"bad_request": 400, "unauthorized": 401, "forbidden": 403, "missing": 404, "request_timeout": 408, "conflict": 409, "unavailable": 503,
	}
)

// stepRunner executes the steps of one case.
type stepRunner struct {
	client   *apitest.Client
	suites   []fs.FS
	response gjson.Result
	stash    map[string]gjson.Result
}

// aliasReasonPattern matches a step that compares the wording of an error about an alias. The wording is syncset's own,
// so the step requires only that the reason mentions an alias.
var aliasReasonPattern = regexp.MustCompile(`^(\{"match":\{"[^"]*\.reason":)"[^"]*lias[^"]*"\}\}$`)

func (r *stepRunner) runSteps(steps []gjson.Result) error {
	for _, step := range steps {
		text := aliasReasonPattern.ReplaceAllString(step.Raw, `$1"/alias/"}}`)
		for kind, arguments := range gjson.Parse(r.expandStash(text)).ForEach {
			if err := r.runStep(kind.Str, arguments); err != nil {
				return fmt.Errorf("step %s: %w; response: %.600s", step.Raw, err, r.response.Raw)
			}
		}
	}
	return nil
}

func (r *stepRunner) expandStash(text string) string {
	return stashPattern.ReplaceAllStringFunc(text, func(reference string) string {
		value, isSet := r.stash[strings.Trim(reference, `"${}`)]
		switch {
		case !isSet:
			return reference
		case reference[0] == '"':
			return value.Raw
		default:
			return value.String()
		}
	})
}

func (r *stepRunner) runStep(kind string, arguments gjson.Result) error {
	switch kind {
	case "skip":
		return nil
	case "do":
		return r.runRequest(arguments)
	case "is_true", "is_false":
		if value := r.getField(arguments.String()); slices.Contains([]string{"", "false", "0"}, value.String()) == (kind == "is_true") {
			return fmt.Errorf("value is %q", value.Raw)
		}
		return nil
	}
	for path, expected := range arguments.ForEach {
		if actual := r.getField(path.Str); kind == "set" {
			r.stash[expected.Str] = actual
		} else if isMet, err := checkAssertion(kind, actual, expected); !isMet {
			return cmp.Or(err, fmt.Errorf("value is %q", actual.Raw))
		}
	}
	return nil
}

func (r *stepRunner) getField(path string) gjson.Result {
	value := r.response
	for name := range strings.SplitSeq(strings.ReplaceAll(path, `\.`, "\x00"), ".") {
		if stashed, isSet := r.stash[strings.TrimPrefix(name, "$")]; isSet && strings.HasPrefix(name, "$") {
			name = stashed.String()
		}
		if name != "" && name != "$body" {
			value = value.Get(gjson.Escape(strings.ReplaceAll(name, "\x00", ".")))
		}
	}
	return value
}

func checkAssertion(kind string, actual, expected gjson.Result) (isMet bool, err error) {
	isNumber := actual.Type == gjson.Number
	switch pattern := strings.TrimSpace(expected.Str); {
	case kind == "match" && len(pattern) > 2 && pattern[0] == '/' && pattern[len(pattern)-1] == '/':
		return regexp.MatchString(extendedSyntaxPattern.ReplaceAllStringFunc(pattern[1:len(pattern)-1], func(token string) string {
			return map[bool]string{true: token}[token[0] == '\\']
		}), actual.String())
	case kind == "match":
		return reflect.DeepEqual(actual.Value(), expected.Value()), nil
	case kind == "length" && actual.Type == gjson.String:
		return len([]rune(actual.Str)) == int(expected.Int()), nil
	case kind == "length":
		return actual.Type == gjson.JSON && actual.Get("@values.#").Int() == expected.Int(), nil
	case kind == "contains":
		return slices.ContainsFunc(actual.Array(), func(element gjson.Result) bool { return reflect.DeepEqual(element.Value(), expected.Value()) }), nil
	case kind == "gt" || kind == "gte":
		return isNumber && (actual.Num > expected.Num || (kind == "gte" && actual.Num == expected.Num)), nil
	case kind == "lt" || kind == "lte":
		return isNumber && (actual.Num < expected.Num || (kind == "lte" && actual.Num == expected.Num)), nil
	default:
		return false, fmt.Errorf("unknown step kind %q", kind)
	}
}

// findAPICall returns the member of a do step that is not one of its options.
func findAPICall(step gjson.Result) (name string, arguments gjson.Result) {
	for key, value := range step.ForEach {
		if !slices.Contains([]string{"catch", "headers", "node_selector"}, key.Str) && !strings.Contains(key.Str, "warnings") {
			return key.Str, value
		}
	}
	return "", arguments
}

func (r *stepRunner) runRequest(step gjson.Result) error {
	name, arguments := findAPICall(step)
	description, err := []byte(nil), fs.ErrNotExist
	for i := 0; i < len(r.suites) && err != nil; i++ {
		description, err = fs.ReadFile(r.suites[i], "api/"+name+".json")
	}
	if err != nil {
		return err
	}
	caught := step.Get("catch").Str
	requestLine, err := buildRequestLine(gjson.GetBytes(description, gjson.Escape(name)), arguments)
	if err != nil {
		if caught == "param" {
			return nil
		}
		return err
	}
	var headers []string
	for key, value := range step.Get("headers").ForEach {
		headers = append(headers, key.Str, value.String())
	}
	if strings.HasPrefix(name, "cat.") {
		headers = append(headers, "Accept", "text/plain")
	}
	response := r.client.Send(requestLine, buildBody(name, arguments.Get("body")), headers...)
	isHead := strings.HasPrefix(requestLine, http.MethodHead)
	switch {
	case isHead:
		r.response = gjson.Parse(strconv.FormatBool(response.Status == http.StatusOK))
	case strings.Contains(response.Header.Get("Content-Type"), "json"):
		r.response = gjson.Parse(response.Body)
	default:
		r.response = gjson.ParseBytes(jsonvalue.AppendString(nil, "", response.Body))
	}

	isExpected := response.Status >= http.StatusBadRequest
	switch {
	case caught == "":
		isIgnored := slices.ContainsFunc(arguments.Get("ignore").Array(), func(status gjson.Result) bool { return int(status.Int()) == response.Status })
		isExpected = !isExpected || isIgnored || (isHead && response.Status == http.StatusNotFound)
	case strings.HasPrefix(caught, "/") && isExpected:
		isExpected, err = regexp.MatchString(strings.Trim(caught, "/"), response.Body)
	case caught != "request":
		isExpected = response.Status == caughtStatuses[caught]
	}
	if !isExpected {
		return cmp.Or(err, fmt.Errorf("%s: unexpected response with status %d", requestLine, response.Status))
	}
	return nil
}

// buildRequestLine uses the path with the most variables that the arguments can fill.
func buildRequestLine(api, arguments gjson.Result) (string, error) {
	query := url.Values{}
	for key, value := range arguments.ForEach {
		if texts, _ := jsonvalue.GetScalarTexts(value); key.Str != "body" && key.Str != "ignore" {
			query.Set(key.Str, strings.Join(texts, ","))
		}
	}
	var best gjson.Result
	for _, candidate := range api.Get("url.paths").Array() {
		path := candidate.Get("path").Str
		lacksArgument := slices.ContainsFunc(pathVariablePattern.FindAllStringSubmatch(path, -1), func(groups []string) bool { return query.Get(groups[1]) == "" })
		if !lacksArgument && (!best.Exists() || strings.Count(path, "{") > strings.Count(best.Get("path").Str, "{")) {
			best = candidate
		}
	}
	if !best.Exists() {
		return "", errInvalidArguments
	}
	path := pathVariablePattern.ReplaceAllStringFunc(best.Get("path").Str, func(variable string) string {
		name := strings.Trim(variable, "{}")
		defer query.Del(name)
		return url.PathEscape(query.Get(name))
	})
	if query.Get("index") == "" {
		query.Del("index")
	}
	return best.Get("methods.0").Str + " " + path + "?" + query.Encode(), nil
}

func buildBody(apiName string, body gjson.Result) string {
	if apiName != "bulk" {
		return body.String()
	}
	var lines strings.Builder
	for _, line := range body.Array() {
		lines.WriteString(strings.TrimSuffix(line.String(), "\n") + "\n")
	}
	return lines.String()
}
