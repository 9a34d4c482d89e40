package compatibility

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

const queryMappings = `{"dynamic":false,"properties":{
	"event":{"type":"keyword"}, "state":{"type":"keyword","null_value":"none"},
	"depot":{"type":"text","fields":{"keyword":{"type":"keyword","ignore_above":3}}}, "site":{"type":"alias","path":"event"},
	"count":{"type":"long"}, "rank":{"type":"integer","ignore_malformed":true}, "level":{"type":"short"},
	"weight":{"type":"float"}, "price":{"type":"double"}, "signed":{"type":"boolean"},
	"width":{"type":"half_float"}, "fee":{"type":"scaled_float","scaling_factor":100}, "serial":{"type":"unsigned_long"},
	"time":{"type":"date"}, "due":{"type":"date","format":"yyyy/MM/dd HH:mm:ss||date_time_no_millis||epoch_second"},
	"stop":{"properties":{"city":{"type":"keyword"},"geo.zone":{"type":"long"}}}}}`

type queryGenerator struct {
	requestGenerator
	// center is near all dates, so that no histogram has many buckets.
	center time.Time
	// entries has the fields of each secondary index, if there are any.
	entries      [][]string
	favoredField string
}

// dateCenters are transitions of the zones of pickZone, a leap day, the end of a year and a time before 1970.
var dateCenters = []string{
	"2026-03-29T01:00:00Z", "2025-10-26T01:00:00Z", "2025-11-02T06:00:00Z", "2018-11-04T03:00:00Z", "2018-02-18T02:00:00Z",
	"2026-04-04T15:00:00Z", "2025-10-04T15:30:00Z", "2024-02-29T12:00:00Z", "2025-12-31T23:00:00Z", "1960-01-01T00:00:00Z",
}

func newQueryGenerator(random *rand.Rand) *queryGenerator {
	center, _ := time.Parse(time.RFC3339, dateCenters[random.IntN(len(dateCenters))])
	return &queryGenerator{requestGenerator: requestGenerator{Rand: random}, center: center}
}

func (g *queryGenerator) pickZone() string {
	return g.pickText("UTC", "+01:00", "-03:30", "Europe/Oslo", "America/New_York", "America/Sao_Paulo", "Australia/Lord_Howe", "Asia/Kathmandu")
}

func (g *queryGenerator) pickTime() time.Time {
	step := []time.Duration{time.Millisecond, 15 * time.Minute, 15 * time.Minute, 3 * time.Hour, 24 * time.Hour}[g.IntN(5)]
	return g.center.Add(step * time.Duration(g.IntN(25)-12))
}

func (g *queryGenerator) generateDate(field string) string {
	instant := g.pickTime()
	layout := g.pickText("2006-01-02T15:04:05.000Z07:00", "2006-01-02T15:04:05.000000Z0700", "2006-01-02T15:04:05", "2006-01-02T15:04", "2006-01-02T15", "2006-01-02", "2006-01", "")
	if field == "due" {
		layout = g.pickText("2006/01/02 15:04:05", time.RFC3339, "")
	}
	switch {
	case layout == "" && instant.Unix() < 0: // In OpenSearch, lte with a negative number excludes that number.
		return strconv.Quote(instant.Format(time.RFC3339))
	case layout == "" && field == "due":
		return strconv.FormatInt(instant.Unix(), 10)
	case layout == "":
		return strconv.FormatInt(instant.UnixMilli(), 10)
	}
	return strconv.Quote(instant.In(time.FixedZone("", 1800*(g.IntN(5)-2))).Format(layout))
}

// generateValue returns a value that is valid both in a document and in a query.
func (g *queryGenerator) generateValue(field string) string {
	switch field {
	case "count", "stop.geo.zone":
		return g.pickText("0", "1", "-1", "2.5", "-2.5", `"3"`, "9007199254740993", "9007199254740992", "-40")
	case "rank", "level":
		return g.pickText("0", "1", "-1", "2.5", "-0.5", `"3"`, "2", "1e2")
	case "weight", "price":
		return g.pickText("0.0", "1", "-1.5", "1.1", `"2.25"`, "1.1000001", "1e10", "0.0001", "16777217")
	case "width", "fee":
		return g.pickText("0.0", "1", "-0.125", "1.1", "1.0999", `"0.35"`, "2.675", "0.00001", "2049")
	case "serial": // OpenSearch takes 3 as the lowest of the unsigned values 0 and 3.
		return g.pickText("2", "1", `"3"`, "9223372036854775808", "18446744073709551614")
	case "signed":
		return g.pickText("true", "false", `"true"`, `"false"`)
	case "time", "due":
		return g.generateDate(field)
	}
	return g.pickText(`"a"`, `"ab"`, `"B"`, `""`, `"none"`, `"é"`, `"📦"`, `"📦📦"`, `"\uffee"`, `"a\u0000"`, `"a\"b"`, "7", "1.5", "true")
}

func (g *queryGenerator) generateStoredValue(field string) string {
	switch choice := g.IntN(12); {
	case choice == 0:
		return g.pickText("null", "[]", "[null]")
	case choice == 1:
		return "[" + g.generateStoredValue(field) + "," + g.generateStoredValue(field) + "]"
	case choice == 2:
		return "[" + g.generateValue(field) + "," + g.generateValue(field) + "," + g.generateValue(field) + "]"
	case choice == 3 && field == "rank":
		return g.pickText(`"many"`, `""`, "3000000000")
	}
	return g.generateValue(field)
}

func (g *queryGenerator) generateBulk() (body string) {
	for range queryDocumentCount {
		members := []string{`"note":{"event":"a"}`}
		for _, field := range strings.Fields("event state depot count rank level weight price width fee serial signed time due") {
			if g.IntN(5) > 0 {
				members = append(members, fmt.Sprintf("%q:%s", field, g.generateStoredValue(field)))
			}
		}
		city, zone := g.generateStoredValue("stop.city"), g.generateStoredValue("stop.geo.zone")
		members = append(members, g.pickText(`"stop":null`, `"stop.city":`+city+`,"stop.geo":{"zone":`+zone+`}`,
			`"stop":{"city":`+city+`,"geo":{"zone":`+zone+`}}`, `"stop":[{"city":`+city+`},{"geo.zone":`+zone+`,"city":"B"}]`))
		number := g.IntN(queryDocumentCount) // Some documents are overwritten.
		body += fmt.Sprintf("{\"index\":{\"_id\":\"s%d\",\"routing\":\"P%d\"}}\n{%s}\n", number, number%3, strings.Join(members, ","))
	}
	return body
}

func (g *queryGenerator) pickField() string {
	if g.favoredField != "" && g.IntN(2) == 0 {
		return g.favoredField
	}
	return g.pickText(strings.Fields("event state depot.keyword site count rank level weight price width fee serial signed time time time due stop.city stop.geo.zone")...)
}

func (g *queryGenerator) generateQuery() string {
	if g.entries != nil {
		return g.generateIndexedQuery()
	}
	routing := g.pickText(`{"term":{"_routing":"P0"}}`, `{"terms":{"_routing":["P0","P1","P2","P9"]}}`, `{"terms":{"_routing":["P0","P1","P2"]}}`,
		`{"bool":{"should":[{"term":{"_routing":"P1"}},{"term":{"_routing":"P2"}}]}}`)
	return `{"bool":{"filter":[` + routing + "," + g.generateFilter(g.IntN(3)) + `]}}`
}

func (g *queryGenerator) generateList(maxCount int, generateElement func() string) string {
	elements := make([]string, g.IntN(maxCount+1))
	for i := range elements {
		elements[i] = generateElement()
	}
	return "[" + strings.Join(elements, ",") + "]"
}

func (g *queryGenerator) generateFilter(depth int) string {
	if depth > 0 {
		generateClause := func() string { return g.generateFilter(g.IntN(depth)) }
		return fmt.Sprintf(`{"bool":{%q:%s,"must_not":%s,"should":%s%s}}`, g.pickText("filter", "must"), g.generateList(1, generateClause), g.generateList(1, generateClause),
			g.generateList(3, generateClause), g.pickText("", "", "", `,"minimum_should_match":`+g.pickText("0", "1", "2", "-1", `"50%"`, `"-34%"`)))
	}
	field := g.pickField()
	switch g.IntN(8) {
	case 0:
		return fmt.Sprintf(`{"term":{%q:%s}}`, field, g.generateValue(field))
	case 1:
		return fmt.Sprintf(`{"terms":{%q:%s}}`, field, g.generateList(4, func() string { return g.generateValue(field) }))
	case 2:
		return fmt.Sprintf(`{"exists":{"field":%q}}`, field)
	case 3:
		return g.pickText(`{"match_all":{}}`, `{"match_all":{}}`, `{"ids":{"values":["s1","s2","s3","s40"]}}`)
	}
	return fmt.Sprintf(`{"range":{%q:{%s}}}`, field, g.generateRange(field))
}

func (g *queryGenerator) generateRange(field string) string {
	var options []string
	generateBound := func() string { return g.generateValue(field) }
	if field == "time" || field == "due" {
		generateAnchor := generateBound
		if g.IntN(4) == 0 {
			formats := [][2]string{{"dd.MM.yyyy", "02.01.2006"}, {"yyyyMMdd'T'HHmm", "20060102T1504"}, {"date_hour", "2006-01-02T15"}, {"d MMM uuuu HH:mmXXX", "2 Jan 2006 15:04Z07:00"}}
			format := formats[g.IntN(len(formats))]
			options = append(options, fmt.Sprintf(`"format":%q`, format[0]))
			generateAnchor = func() string { return g.pickTime().Format(format[1]) }
		}
		if g.IntN(3) > 0 {
			options = append(options, fmt.Sprintf(`"time_zone":%q`, g.pickZone()))
		}
		generateBound = func() string {
			operations := g.pickText("", "", "", "||", "||/d", "||/h", "||/w", "||/M", "||-1d/d", "||+1h", "||+1d", "||+1M-1M", "||-1y+12M/m", "||-90m/H", "||/y", "||+1w-7d/s")
			return g.pickText(`"now-200y/d"`, strconv.Quote(strings.Trim(generateAnchor(), `"`)+operations), strconv.Quote(strings.Trim(generateAnchor(), `"`)+operations))
		}
	}
	for _, name := range strings.Fields(g.pickText("gt", "gte", "lt", "lte", "gt lt", "gte lte", "gte lt")) {
		options = append(options, fmt.Sprintf("%q:%s", name, generateBound()))
	}
	return strings.Join(options, ",")
}

// generateSort ends with _id, because the order of ties is not specified.
func (g *queryGenerator) generateSort() string {
	clauses := g.generateList(2, func() string {
		field := g.pickField()
		missing := g.pickText(`"_first"`, `"_last"`, "1")
		if field == "signed" {
			missing = `"_first"`
		}
		return fmt.Sprintf(`{%q:{"order":%q%s%s}}`, field, g.pickText("asc", "desc"), g.pickText("", "", `,"mode":"min"`, `,"mode":"max"`), g.pickText("", `,"missing":`+missing))
	})
	return strings.Replace(strings.TrimSuffix(clauses, "]")+`,{"_id":"`+g.pickText("asc", "desc")+`"}]`, "[,", "[", 1)
}

func (g *queryGenerator) generateAggregation() string {
	if field := g.pickField(); g.IntN(2) == 0 {
		return fmt.Sprintf(`{"terms":{"field":%q,"shard_size":1000%s%s%s}}`, field, g.pickText("", `,"size":3`, `,"size":100`, `,"size":100,"min_doc_count":2`),
			g.pickText("", "", `,"order":{"_key":"desc"}`, `,"order":{"_count":"asc"}`, `,"order":[{"_count":"desc"},{"_key":"desc"}]`),
			g.pickText("", "", `,"missing":`+map[bool]string{true: `"true"`, false: "1"}[field == "signed"]))
	}
	interval := g.pickText(`"calendar_interval":"`+g.pickText("hour", "day", "1d", "week", "month", "quarter", "1y")+`"`, `"fixed_interval":"`+g.pickText("45m", "1h", "7h", "2d", "5400s")+`"`)
	bounds := fmt.Sprintf(`,"extended_bounds":{"min":%d,"max":%d}`, g.center.AddDate(0, 0, -g.IntN(20)).UnixMilli(), g.center.AddDate(0, 0, g.IntN(20)).UnixMilli())
	return fmt.Sprintf(`{"date_histogram":{"field":%q,%s,"time_zone":%q%s%s}}`, g.pickText("time", "time", "due"), interval, g.pickZone(),
		g.pickText("", "", `,"min_doc_count":1`, `,"min_doc_count":2`, bounds, `,"order":{"_key":"desc"}`, `,"order":{"_count":"desc"}`),
		g.pickText("", "", "", `,"offset":"+6h"`, `,"offset":"-20m"`, `,"format":"yyyy-MM-dd HH:mm"`, `,"format":"epoch_second"`))
}
