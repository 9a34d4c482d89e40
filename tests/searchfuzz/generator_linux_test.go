package searchfuzz

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"

	"syncset/internal/core/protocol"
)

// maxTextSize keeps most generated bodies below the limit of a search.
const maxTextSize = 950 << 10

type request struct{ method, path, body string }

// generator combines valid parts, whose sizes and counts are often at a limit.
type generator struct {
	*rand.Rand
	// remainingSize is what the long texts and lists of the current request may still take.
	remainingSize int
}

func pickValue[Value any](g *generator, values ...Value) Value {
	return values[g.IntN(len(values))]
}

func joinElements(count int, getElement func(index int) string) string {
	elements := make([]string, count)
	for i := range elements {
		elements[i] = getElement(i)
	}
	return strings.Join(elements, ",")
}

// takeCount returns one of counts, lowered to the elements of elementSize bytes that fit the request.
func (g *generator) takeCount(elementSize int, counts ...int) int {
	count := max(1, min(pickValue(g, counts...), g.remainingSize/elementSize))
	g.remainingSize -= count * elementSize
	return count
}

func (g *generator) generateText() string {
	unit := pickValue(g, "x", "x", `\u0000`, ",", "a.")
	return `"` + strings.Repeat(unit, g.takeCount(len(unit), 1, 300, 1024, 1025, 40_000, 800_000)) + `"`
}

func (g *generator) generateDate() string {
	return pickValue(g, `"2026-01-01"`, `"2026-02-14"`, `"2026-01-02"`, `"1900-01-01"`, `"9999-12-31"`, `"now+900000y"`, `"now`+strings.Repeat("/M+1d", 50)+`"`)
}

func (g *generator) generateZone() string {
	return pickValue(g, `"UTC"`, `"Europe/Oslo"`, `"America/Argentina/ComodRivadavia"`, `"Australia/Lord_Howe"`, `"+05:45"`)
}

func (g *generator) generateCondition(field string) string {
	if field == "time" {
		return fmt.Sprintf(`{"range":{"time":{%q:%s,"time_zone":%s}}}`, pickValue(g, "gte", "gte", "lt"), g.generateDate(), g.generateZone())
	}
	switch g.IntN(5) {
	case 0:
		return fmt.Sprintf(`{"term":{%q:%s}}`, field, g.generateText())
	case 1:
		return fmt.Sprintf(`{"range":{%q:{%q:%s}}}`, strings.TrimPrefix(field, "_"), pickValue(g, "gt", "lte"), g.generateText())
	}
	values := joinElements(g.takeCount(8, 1, 1, 3, 99, 99, 4999, 9998, 100_000), func(i int) string { return fmt.Sprintf(`"v%d"`, i) })
	return fmt.Sprintf(`{"terms":{%q:[%s]}}`, field, values)
}

func (g *generator) generateFilter(depth int) string {
	if depth == 0 || g.IntN(3) > 0 {
		return g.generateCondition(pickValue(g, "depot", "status", "tags", "time", "_id", "alias1"))
	}
	clauses := g.generateFilter(depth - 1)
	if g.IntN(2) == 0 {
		clauses = joinElements(g.takeCount(64, 2, 60, 1000), func(i int) string {
			return pickValue(g, fmt.Sprintf(`{"term":{"tags":"w%d"}}`, i), fmt.Sprintf(`{"exists":{"field":"alias%d"}}`, i%aliasCount))
		})
	}
	return fmt.Sprintf(`{"bool":{%q:[%s]}}`, pickValue(g, "filter", "should", "must_not"), clauses)
}

func (g *generator) generateAggregation() string {
	if g.IntN(3) == 0 {
		return fmt.Sprintf(`{"terms":{"field":%q,"size":%d,"missing":%s}}`, pickValue(g, "depot", "tags", "id", "note"), pickValue(g, 1, 1000, 65_535), g.generateText())
	}
	options := pickValue(g, `"calendar_interval":"minute"`, `"calendar_interval":"minute"`, `"calendar_interval":"month"`,
		`"fixed_interval":"1ms"`, `"fixed_interval":"8m"`, `"fixed_interval":"36500d"`, `"fixed_interval":"36500d"`)
	if g.IntN(3) == 0 {
		options += fmt.Sprintf(`,"extended_bounds":{"min":"2026-01-01","max":%s}`, g.generateDate())
	} else if g.IntN(3) == 0 {
		options += `,"format":"yyyy-MMMM-dd EEEE VV'` + strings.Repeat(`\u0001`, pickValue(g, 1, 220)) + `'"`
	}
	return fmt.Sprintf(`{"date_histogram":{"field":%q,"time_zone":%s,%s}}`, pickValue(g, "time", "time", "times"), g.generateZone(), options)
}

func (g *generator) generateSearchBody(isScroll bool) string {
	filters := []string{pickValue(g, `{"term":{"_routing":"v0"}}`, `{"term":{"_routing":"large"}}`, "", "", "")}
	if filters[0] == "" {
		filters[0] = g.generateCondition(pickValue(g, "depot", "depot", "time", "time", "tags", "_routing"))
	}
	for range g.IntN(3) {
		filters = append(filters, g.generateFilter(3))
	}
	body := fmt.Sprintf(`{"size":%d,"query":{"bool":{"filter":[%s]}}`, pickValue(g, 0, 1, 10, 10_000), strings.Join(filters, ","))
	if g.IntN(3) == 0 {
		count := pickValue(g, 1, 1, 8)
		body += `,"sort":[` + joinElements(count, func(int) string {
			return fmt.Sprintf(`{%q:{"order":%q,"missing":%s}}`, pickValue(g, "status", "tags", "note", "_id"), pickValue(g, "asc", "desc"), g.generateText())
		}) + "]"
		if !isScroll && g.IntN(2) == 0 {
			body += `,"search_after":[` + joinElements(count, func(int) string { return g.generateText() }) + "]"
		}
	}
	if !isScroll && g.IntN(2) == 0 {
		body += `,"aggs":{` + joinElements(pickValue(g, 1, 1, 8), func(i int) string { return fmt.Sprintf(`"a%d":%s`, i, g.generateAggregation()) }) + "}"
	}
	return body + pickValue(g, "", "", `,"_source":false`, `,"_source":["*t*"]`, `,"stored_fields":["*"]`, `,"track_total_hits":true`) + "}"
}

// generateScroll returns the request for a page, whose id has a valid checksum and an altered state.
func (g *generator) generateScroll(indexUUID string) request {
	state := fmt.Sprintf(`{"e":"scans","i":{"scans":%q},"b":%s`, indexUUID, strconv.Quote(g.generateSearchBody(true)))
	g.remainingSize = 3<<20 - len(state)
	repeatElement := func(element string) string {
		return strings.Repeat(element+",", g.takeCount(len(element)+1, 1, 7000, 19_000, 2_000_000)) + element
	}
	switch g.IntN(8) {
	case 0, 1:
		name := pickValue(g, "sort", "sort", "routing", "_source", "stored_fields", "preference")
		state += fmt.Sprintf(`,"p":[{"Name":%q,"Value":%q}]`, name, repeatElement(pickValue(g, "a", "a:asc", "*a")))
	case 2:
		state += `,"p":[` + repeatElement(pickValue(g, "{}", `{"Name":"sort","Value":"a"}`)) + "]"
	case 3:
		state += pickValue(g, `,"a":[`+repeatElement(`""`)+"]", `,"e":"`+repeatElement("*")+`"`)
	case 4:
		state += `,"i":{` + joinElements(g.takeCount(12, 1, 300_000), func(i int) string { return fmt.Sprintf(`"%d":""`, i) }) + "}"
	case 5:
		state += `,"k":"` + strings.Repeat(pickValue(g, "AgAA", "AmFh"), g.takeCount(4, 1, 1000, 700_000)) + `"`
	case 6:
		state += fmt.Sprintf(`,"r":%d,"h":%d,"o":%d,"n":%d`, g.Uint64(), g.Uint32()>>g.IntN(32), g.Uint32()>>g.IntN(32), g.Int64())
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write([]byte(state + "}")) // A buffer takes any bytes.
	_ = writer.Close()
	token := protocol.CursorToken{Shards: []protocol.ShardCursor{{}}, Scroll: compressed.Bytes()}
	return request{http.MethodPost, "/_search/scroll?", `{"scroll_id":"` + protocol.EncodeTokenText(token.EncodePlain()) + `"}`}
}

// generateProperties returns fields whose names start with prefix.
func (g *generator) generateProperties(prefix string) string {
	suffix := strings.Repeat(".a", pickValue(g, 0, 0, 3, 70))
	definition := pickValue(g, `{"type":"keyword"}`, `{"type":"keyword","store":true}`, `{"type":"date","format":"yyyy-MM-dd||epoch_millis"}`, `{"type":"long","copy_to":"all"}`)
	fields := joinElements(g.takeCount(len(prefix+suffix+definition)+10, 1, 500, 100_000), func(i int) string { return fmt.Sprintf(`"%s%d%s":%s`, prefix, i, suffix, definition) })
	depth := pickValue(g, 0, 0, 20, 95)
	return strings.Repeat(`"`+prefix+`":{"properties":{`, depth) + fields + strings.Repeat("}}", depth)
}

// generateMappings returns a definition of the fields that searches use, and of further ones.
func (g *generator) generateMappings() string {
	g.remainingSize = maxTextSize
	aliases := joinElements(aliasCount, func(i int) string { return fmt.Sprintf(`"alias%d":{"type":"alias","path":"note"}`, i) })
	return fmt.Sprintf(`{"properties":{%s,"note":{"type":"keyword","store":true,"null_value":%s},%s,%s}}`, commonProperties, g.generateText(), aliases, g.generateProperties("f"))
}

func (g *generator) generateRequest(indexUUID string) request {
	g.remainingSize = maxTextSize
	index := pickValue(g, "/scans", "/scans", "/scans", "/mapped", "/scans,mapped")
	switch g.IntN(10) {
	case 0:
		return request{http.MethodPut, "/mapped/_mapping?", `{"properties":{` + g.generateProperties(fmt.Sprint("u", g.IntN(100), "_")) + "}}"}
	case 1, 2:
		return g.generateScroll(indexUUID)
	case 3:
		return request{http.MethodPost, index + "/_search?scroll=1m&", g.generateSearchBody(true)}
	}
	return request{http.MethodPost, index + "/_search?", g.generateSearchBody(false)}
}
