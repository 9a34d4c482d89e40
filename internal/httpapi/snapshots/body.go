package snapshots

import (
	"cmp"
	"encoding/json"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// bodyFields maps the names of an object's members to pointers, or to the bodyFields of a nested object.
type bodyFields map[string]any

// decodeBody stores the members of the body in the fields with their names, and refuses any other member.
func (r *request) decodeBody(fields bodyFields) error {
	body, err := r.ParseBody()
	return cmp.Or(err, r.decodeObject(body, "", fields), r.GetParameterError())
}

// decodeObject accepts only positive counts and durations.
func (r *request) decodeObject(object gjson.Result, pathPrefix string, fields bodyFields) (err error) {
	for key, value := range object.ForEach {
		path, isValid, expected := pathPrefix+key.Str, value.IsObject(), "an object"
		if r.isClientDefault(path, value) {
			continue
		}
		switch field := fields[key.Str].(type) {
		case bodyFields:
			if isValid {
				err = r.decodeObject(value, path+".", field)
			}
		case *gjson.Result:
			*field = value
		case *string:
			*field, isValid, expected = value.Str, value.Type == gjson.String, "a string"
		case *bool:
			isValid, expected = value.String() != "null" && json.Unmarshal([]byte(value.String()), field) == nil, "true or false"
		case *int:
			count, err := strconv.ParseInt(value.String(), 10, 32)
			*field, isValid, expected = int(count), err == nil && count > 0, "a positive integer"
		case *time.Duration:
			*field, _ = rest.ParseDuration(value.Str)
			isValid, expected = *field > 0, "a positive duration such as 14d"
		case *[]string:
			var texts []string
			texts, isValid = jsonvalue.GetScalarTexts(value)
			*field, expected = rest.SplitList(strings.ReplaceAll(strings.Join(texts, ","), " ", "")), "a list of names"
		default:
			return rest.NewUnsupportedError("member [%s] in the body of [%s]", path, r.Route.Name)
		}
		if !isValid {
			return rest.NewArgumentError("member [%s] has the invalid value [%.200s], expected %s", path, value.Raw, expected)
		} else if err != nil {
			return err
		}
	}
	return nil
}
