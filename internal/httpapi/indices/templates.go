package indices

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

func (h *handlers) handlePutTemplate(call *rest.Call) error {
	name, isCreateOnly := call.GetVariable("name"), call.GetBool("create", false)
	_, bodyError := call.ParseBody()
	if err := cmp.Or(call.GetParameterError(), bodyError); err != nil {
		return err
	}
	if catalog.ValidateIndexName(name) != nil {
		return newInvalidTemplateError(name, "its name must follow the rules for index names")
	}
	err := h.catalog.CommitConditionalChange(call, func(state *cluster.State) (*protocol.AdminRequest, error) {
		template := &protocol.Template{Name: name, Body: bytes.Clone(call.Body)}
		if err := parseTemplateBody(state, template); err != nil {
			return nil, err
		}
		return &protocol.AdminRequest{
			Operation: &protocol.AdminRequest_PutTemplate{PutTemplate: template}, ExpectedTemplatesDigest: state.ComputeTemplatesDigest(),
		}, checkAgainstExistingTemplates(state, template, isCreateOnly, call.GetDeadline())
	})
	return cmp.Or(err, call.WriteAcknowledged())
}

func checkAgainstExistingTemplates(state *cluster.State, template *protocol.Template, isCreateOnly bool, deadline time.Time) error {
	for _, other := range state.Templates {
		if other.Name == template.Name && isCreateOnly {
			return rest.NewArgumentError("index template [%s] already exists", template.Name)
		}
		if err := catalog.CheckTemplateConflict(template, other, deadline); err != nil {
			return err
		}
	}
	return nil
}

func newInvalidTemplateError(name, problem string) error {
	return rest.NewError(http.StatusBadRequest, "invalid_index_template_exception", "index template [%s] is invalid: %s", name, problem)
}

func validateTemplateDefinition(state *cluster.State, object gjson.Result) error {
	definition, err := catalog.ParseNewDefinition(object)
	if err != nil {
		return err
	}
	settings, err := definition.Resolve(state)
	return cmp.Or(err, catalog.CheckDefinitionGrowth(nil, settings))
}

// parseTemplateBody validates template.Body and sets the fields that derive from it.
func parseTemplateBody(state *cluster.State, template *protocol.Template) (err error) {
	for key, value := range jsonvalue.View(template.Body).ForEach {
		switch {
		case key.Str == "index_patterns":
			template.IndexPatterns, _ = jsonvalue.GetScalarTexts(value)
		case key.Str == "priority":
			if template.Priority, err = strconv.ParseInt(value.String(), 10, 64); err != nil || template.Priority < 0 {
				err = rest.NewValidationError("[priority] is %s, expected a non-negative integer", value.Raw)
			}
		case key.Str == "template" && value.IsObject():
			err = validateTemplateDefinition(state, value)
		case key.Str == "version" && value.Type == gjson.Number, key.Str == "_meta" && value.IsObject():
		case key.Str == "composed_of" && value.IsArray() && len(value.Array()) == 0:
		case key.Str == "settings" || key.Str == "mappings":
			err = rest.NewArgumentError("[%s] is at the top level of an index template, expected it inside [template]", key.Str)
		default:
			err = rest.NewUnsupportedError("[%s] with the value %s in an index template", key.Str, value.Raw)
		}
		if err != nil {
			return err
		}
	}
	if len(template.IndexPatterns) == 0 {
		return rest.NewValidationError("[index_patterns] is missing")
	}
	for _, pattern := range template.IndexPatterns {
		if !catalog.IsValidIndexPattern(pattern) {
			return newInvalidTemplateError(template.Name, "pattern ["+pattern+"] matches no valid index name")
		}
	}
	return nil
}

// findTemplateNames returns the sorted names that match pattern.
func findTemplateNames(state *cluster.State, pattern string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(state.Templates)), func(name string) bool { return !catalog.MatchPattern(pattern, name) })
}

func (h *handlers) handleGetTemplates(call *rest.Call) error {
	state, err := h.catalog.GetRequestedState(call)
	if err != nil {
		return err
	}
	pattern := call.GetVariable("name")
	names := findTemplateNames(state, cmp.Or(pattern, "*"))
	if pattern != "" && len(names) == 0 {
		if call.Status = http.StatusNotFound; !strings.Contains(pattern, "*") {
			return rest.NewError(http.StatusNotFound, "resource_not_found_exception", "index template [%s] does not exist", pattern)
		}
	}
	descriptions := []any{}
	for _, name := range names {
		descriptions = append(descriptions, map[string]any{"name": name, "index_template": describeTemplate(call, state.Templates[name])})
	}
	return cmp.Or(call.GetParameterError(), call.WriteJSON(map[string]any{"index_templates": descriptions}))
}

// describeTemplate returns the stored body with its patterns and settings in canonical form.
func describeTemplate(call *rest.Call, template *protocol.Template) map[string]any {
	body := jsonvalue.View(template.Body)
	description := map[string]any{"composed_of": []string{}}
	for key, value := range body.ForEach {
		description[key.Str] = json.RawMessage(value.Raw)
	}
	description["index_patterns"] = template.IndexPatterns
	if definition, err := catalog.ParseDefinition(body.Get("template")); err == nil && description["template"] != nil {
		formatted := indexDescription{Mappings: definition.Mappings, Settings: formatSettings(call, definition.Settings)}
		if len(definition.Aliases) > 0 {
			formatted.Aliases = catalog.FormatAliases(definition.Aliases)
		}
		description["template"] = formatted
	}
	return description
}

func (h *handlers) handleDeleteTemplates(call *rest.Call) error {
	state, err := h.catalog.RefreshState(call.GetDeadline())
	if err != nil {
		return err
	}
	var requests []*protocol.AdminRequest
	pattern := call.GetVariable("name")
	for _, name := range findTemplateNames(state, pattern) {
		requests = append(requests, &protocol.AdminRequest{Operation: &protocol.AdminRequest_DeleteTemplate{DeleteTemplate: name}})
	}
	if requests == nil && pattern != "*" {
		return rest.NewError(http.StatusNotFound, "index_template_missing_exception", "index template [%s] does not exist", pattern)
	}
	if err := h.commitChanges(call, requests); err != nil {
		return err
	}
	return call.WriteAcknowledged()
}
