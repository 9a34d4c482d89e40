package documents

import (
	"cmp"
	"net/http"

	"github.com/tidwall/gjson"

	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

const maxMultiGetBodySize = 16 << 20

func (h *handlers) handleMultiGet(call *rest.Call) error {
	b := acquireBatch()
	defer releaseBatch(b)
	if err := parseMultiGetBody(call, b); err != nil {
		return err
	}
	if len(b.items) == 1 {
		allowLargestDocument(call)
	}
	if err := h.executeItems(call, b, readOperation{}); err != nil {
		return err
	}
	resultSize := 0
	for i := range b.items {
		resultSize += len(b.items[i].document.Source)
	}
	if err := reserveOutput(call, resultSize, len(b.items)); err != nil {
		return err
	}
	output := append(call.Output, `{"docs":[`...)
	for i := range b.items {
		output = appendGetResult(jsonvalue.AppendSeparator(output), call, &b.items[i])
	}
	call.Output = append(output, "]}"...)
	return nil
}

func parseMultiGetBody(call *rest.Call, b *batch) error {
	selection, selectionError := parseReadParameters(call)
	body, bodyError := call.ParseBody()
	if err := cmp.Or(selectionError, bodyError); err != nil {
		return err
	}
	for key, elements := range body.ForEach {
		if (key.Str != "docs" && key.Str != "ids") || !elements.IsArray() {
			return newParsingError("unexpected member [%s], expected the array [docs] or [ids]", key.Str)
		}
		for _, element := range elements.ForEach {
			if err := b.reserveItemMemory(call); err != nil {
				return err
			}
			item := b.addItem(call.GetVariable("index"), "", call.GetParameter("routing"))
			if item.selection = selection; key.Str == "ids" {
				item.id, _ = jsonvalue.GetScalarText(element)
			} else if err := parseMultiGetDocument(call, item, element); err != nil {
				return err
			}
			if item.id == "" {
				return rest.NewValidationError("id is missing for doc %d", len(b.items)-1)
			}
			if err := item.validateKey(); err != nil {
				return err
			}
		}
	}
	if len(b.items) == 0 {
		return rest.NewValidationError("no documents to get")
	}
	return nil
}

func parseMultiGetDocument(call *rest.Call, item *item, object gjson.Result) (err error) {
	var options writeOptions
	for key, value := range object.ForEach {
		switch text, isScalar := jsonvalue.GetScalarText(value); {
		case isDefaultMultiGetMember(key.Str, value):
		case key.Str == "_source" || key.Str == "stored_fields":
			item.selection, err = item.selection.applyMember(call, key.Str, value)
		case isScalar && key.Str == "_index":
			item.indexName = text
		case isScalar && key.Str == "_id":
			item.id = text
		case isScalar && key.Str == "routing":
			item.routing = text
		case key.Str == "version" || key.Str == "version_type":
			_, err = options.setOption(key.Str, text)
		default:
			err = rest.NewError(http.StatusBadRequest, "parse_exception", "unknown or invalid field [%s] in an element of [docs]", key.Str)
		}
		if err != nil {
			return err
		}
	}
	return item.setExpectedVersion(&options)
}
