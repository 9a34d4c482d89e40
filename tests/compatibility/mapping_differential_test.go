package compatibility

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

// updatedFields has the type of each field that generateMappings can define.
var updatedFields = map[string]string{
	"city": "keyword", "stop.city": "keyword", "stop.count": "long", "stop.geo.zone": "keyword", "stop.geo.time": "date", "parcel.size.width": "integer",
}

// generateMappings defines one field, with any mix of dots and nested properties. Some definitions conflict with earlier ones.
func (c *valueComparison) generateMappings() string {
	path := c.pickText(slices.Sorted(maps.Keys(updatedFields))...)
	definition := fmt.Sprintf(`{"type":%q`, updatedFields[path])
	switch {
	case c.IntN(10) == 0:
		path, definition = c.pickText("site", "stop.site"), fmt.Sprintf(`{"type":"alias","path":%q`, c.pickText("city", "stop.city", "stop.geo.zone"))
	case c.IntN(15) == 0:
		definition = `{"type":"double"`
	case updatedFields[path] == "keyword":
		definition += c.pickText("", `,"ignore_above":1`, `,"ignore_above":4`, `,"ignore_above":6`) + c.pickText("", "", "", "", "", `,"null_value":"none"`)
	case updatedFields[path] == "date":
		definition += c.pickText("", "", `,"format":"epoch_second"`)
	default:
		definition += c.pickText("", `,"coerce":false`, `,"coerce":true`)
	}
	if !strings.Contains(definition, "alias") && c.IntN(3) == 0 {
		definition += fmt.Sprintf(`,"fields":{%q:{"type":"keyword"%s}}`, c.pickText("raw", "short"), c.pickText("", `,"ignore_above":2`, `,"ignore_above":5`))
	}
	if slices.Contains([]string{"long", "integer", "double", "date"}, strings.Split(definition, `"`)[3]) {
		definition += `,"ignore_malformed":true`
	}
	segments, closing := strings.Split(path, "."), "}}}"
	mappings := `{"dynamic":false,"properties":{"` + segments[0]
	for _, segment := range segments[1:] {
		if c.IntN(2) == 0 {
			mappings += "." + segment
		} else {
			mappings, closing = mappings+`":{"properties":{"`+segment, closing+"}}"
		}
	}
	return mappings + `":` + definition + closing
}

// TestDifferentialMappingUpdates creates an index from a template, updates its mappings at random, and compares the values of
// every field after each few updates. It writes the documents again first, because OpenSearch maps only later ones.
func TestDifferentialMappingUpdates(t *testing.T) {
	const roundCount, updatesPerRound = 10, 4
	compareForEachSeed(t, func(c *valueComparison) {
		templateMappings, history := c.generateMappings(), ""
		for strings.Contains(templateMappings, "alias") {
			templateMappings = c.generateMappings()
		}
		c.sendToBoth("PUT /_index_template"+c.index, fmt.Sprintf(`{"index_patterns":[%q],"template":{"settings":{"number_of_shards":1},"mappings":%s}}`, c.index[1:], templateMappings))
		defer c.sendToBoth("DELETE /_index_template"+c.index, "")
		c.sendToBoth("PUT "+c.index, `{"mappings":{"properties":{"stop.city":{"type":"keyword","ignore_above":3}}}}`)
		defer c.sendToBoth("DELETE "+c.index, "")
		names, bulk := []string{"site", "stop.site"}, ""
		for path := range updatedFields {
			names = append(names, path, path+".raw", path+".short")
		}
		for i, value := range []string{"7", `"12"`, `"12345"`, "1234567", "2.5", "null"} {
			bulk += strings.ReplaceAll(fmt.Sprintf(`{"index":{"_id":"%d"}}`, i)+"\n"+
				`{"city":V,"stop":{"city":V,"count":V,"geo.zone":V,"geo":{"time":V}},"parcel.size":{"width":V}}`+"\n", "V", value)
		}
		for round := 0; round < roundCount && !c.t.Failed(); round++ {
			for range updatesPerRound {
				update := c.generateMappings()
				history += "\n" + update
				if actual, expected := c.subject.Send("PUT "+c.index+"/_mapping", update), c.reference.Send("PUT "+c.index+"/_mapping", update); actual.Status != expected.Status {
					c.t.Fatalf("the template %s and the updates%s\nsyncset:    %s\nOpenSearch: %s", templateMappings, history, actual.Body, expected.Body)
				}
			}
			c.sendToBoth("POST "+c.index+"/_bulk?routing=P1&refresh=true", bulk)
			mappedFields := c.reference.RequireStatus(200, "GET "+c.index+"/_field_caps?fields=*", "").GetField("fields").Map()
			for _, name := range names {
				if mappedFields[name].Exists() {
					c.compareSearch("the template "+templateMappings+" and the updates"+history+"\n", "P1", fmt.Sprintf(`{"exists":{"field":%q}}`, name), fmt.Sprintf(`"a":{"terms":{"field":%q}}`, name))
				} else if response := c.subject.Send("POST "+c.index+"/_count", fmt.Sprintf(`{"query":{"bool":{"filter":[{"term":{"_routing":"P1"}},{"exists":{"field":%q}}]}}}`, name)); response.Status != 400 {
					c.t.Errorf("the template %s and the updates%s\nmap the field %s, unlike in OpenSearch", templateMappings, history, name)
				}
			}
		}
	})
}
