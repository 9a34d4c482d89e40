package compatibility

import (
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/httpapi/apitest"
	"syncset/internal/query/dates"
	"syncset/internal/testutil"
)

// dateFormats has every supported name, every supported run of pattern letters, and some alternatives that overlap.
var dateFormats = slices.Concat(strings.Fields(`epoch_millis epoch_second iso8601 rfc3339_lenient basic_date basic_date_time basic_date_time_no_millis
	date date_hour date_hour_minute date_hour_minute_second date_hour_minute_second_fraction date_hour_minute_second_millis date_optional_time date_time
	date_time_no_millis year year_month year_month_day strict_date strict_date_hour strict_date_hour_minute strict_date_hour_minute_second
	strict_date_hour_minute_second_fraction strict_date_hour_minute_second_millis strict_date_optional_time strict_date_optional_time_nanos strict_date_time
	strict_date_time_no_millis strict_year strict_year_month strict_year_month_day strictDateOptionalTime
	strict_date_optional_time||epoch_millis date_optional_time||epoch_second epoch_second||basic_date yyyy-MM-dd||yyyy/MM/dd||epoch_millis 8yyyy.MM
	yyyy-MM-dd'T'HH:mm:ssX yyyy-MM-dd'T'HH:mm:ss.SXX uuuu-MM-dd'T'HH:mm:ss.SSXXX yyyyMMddHHmmssSSS yyyyMMdd'T'HHmmXXXX yyyyMddHH uuuu-M-d'T'H:m:sXXXXX
	yyyy-MM-dd'T'HH:mmx yyyy-MM-dd'T'HH:mmxx yyyy-MM-dd'T'HH:mmxxx yyyy-MM-dd'T'HH:mmxxxx yyyy-MM-dd'T'HH:mmxxxxx yyyy-MM-dd'T'HH:mm:ss,SSSSSSZ
	yyyy[-MM[-dd['T'HH[:mm[:ss[.SSS]]][XXX]]]] yyyy-MM-dd'T'HH:mm:ssXXX'['VV']' yyyy年MM月dd日 dd/MMM/yyyy:HH:mm:ss'Z' ddMMyyyy yyyy-MM-ddXXX`), []string{
	"yyyy-MM-dd HH:mm:ss", "yyyy-MM-dd hh:mm:ss", "yyyy-MM-dd kk:mm ZZ", "yyyy-LL-dd k 'o''clock' ZZZ", "M/d/yyyy h:mm a", "uuuu-L-d KK:mm:ss a ZZZZZ", "yyyy-MM-dd K a",
	"EEE, dd MMM yyyy HH:mm:ss Z", "EEEE, MMMM d, uuuu", "E d LLL uuuu HH:mm VV", "EE LLLL yyyy", "yyyy-MM-dd HH:mm:ss.SSSSSSSSS", "yyyy-MM-dd mm:ss",
})

var valueZones = strings.Fields("UTC Z +01:00 -0330 +5 +05:45:10 GMT+2 UT Europe/Berlin America/St_Johns Asia/Kolkata Australia/Lord_Howe Etc/GMT+3")

// valueComparison has one index in both servers.
type valueComparison struct {
	t *testing.T
	requestGenerator
	subject, reference *apitest.Client
	index              string
}

// compareForEachSeed calls compare in a subtest for each seed.
func compareForEachSeed(t *testing.T, compare func(*valueComparison)) {
	referenceURL, seedCount := requireReference(t)
	baseURL := startCluster(t).URL
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			compare(&valueComparison{
				t: t, requestGenerator: requestGenerator{Rand: rand.New(rand.NewPCG(seed, 2))}, subject: apitest.NewClient(t, baseURL),
				reference: apitest.NewClient(t, referenceURL), index: "/differential-" + strings.ToLower(cryptorand.Text()),
			})
		})
	}
}

func (c *valueComparison) sendToBoth(requestLine, body string) {
	c.t.Helper()
	c.subject.RequireStatus(200, requestLine, body)
	c.reference.RequireStatus(200, requestLine, body)
}

// createIndex maps the field vN to definitions[N].
func (c *valueComparison) createIndex(definitions []string) {
	var fields []string
	for i, definition := range definitions {
		fields = append(fields, fmt.Sprintf(`"v%d":%s`, i, definition))
	}
	c.sendToBoth("PUT "+c.index, `{"settings":{"number_of_shards":1,"number_of_replicas":0},"mappings":{"dynamic":false,"properties":{`+strings.Join(fields, ",")+`}}}`)
	c.t.Cleanup(func() { c.sendToBoth("DELETE "+c.index, "") })
}

// storeValues writes a document for each JSON value to both servers, and returns whether OpenSearch has accepted it.
func (c *valueComparison) storeValues(field string, values []string) (isAccepted []bool) {
	var body []byte
	for i, value := range values {
		body = fmt.Appendf(body, `{"index":{"_id":"%s-%d"}}`+"\n"+`{"%[1]s":%[3]s}`+"\n", field, i, value)
	}
	if response := c.subject.RequireStatus(200, "POST "+c.index+"/_bulk?routing="+field, string(body)); response.GetField("errors").Bool() {
		c.t.Fatalf("syncset has refused a document: %.1000s", response.GetField("items.#.index.error").Raw)
	}
	for _, status := range c.reference.RequireStatus(200, "POST "+c.index+"/_bulk?routing="+field, string(body)).GetField("items.#.index.status").Array() {
		isAccepted = append(isAccepted, status.Int() == 201)
	}
	return isAccepted
}

// compareValues requires the same sort value for each accepted document, and none for the others unless mayRead allows it.
// It then deletes those others from syncset.
func (c *valueComparison) compareValues(field, description string, values []string, isAccepted []bool, mayRead func(text string) bool) {
	body := fmt.Sprintf(`{"size":1000,"_source":false,"sort":[%q],"query":{"bool":{"filter":[{"term":{"_routing":%[1]q}},{"exists":{"field":%[1]q}}]}}}`, field)
	listSortValues := func(client *apitest.Client) map[string]string {
		sortValues := map[string]string{}
		for _, hit := range client.RequireStatus(200, "POST "+c.index+"/_search", body).GetField("hits.hits").Array() {
			sortValues[hit.Get("_id").Str] = hit.Get("sort.0").Raw
		}
		return sortValues
	}
	actual, expected := listSortValues(c.subject), listSortValues(c.reference)
	var deletions []byte
	for i, value := range values {
		id := fmt.Sprint(field, "-", i)
		if gjson.Parse(actual[id]).String() != gjson.Parse(expected[id]).String() && (isAccepted[i] || !mayRead(gjson.Parse(value).String())) {
			c.t.Errorf("%s: %s has the value [%s], expected [%s]; isAccepted=%t", description, value, actual[id], expected[id], isAccepted[i])
		}
		if !isAccepted[i] {
			deletions = fmt.Appendf(deletions, `{"delete":{"_id":%q}}`+"\n", id)
		}
	}
	if deletions != nil {
		c.subject.RequireStatus(200, "POST "+c.index+"/_bulk?routing="+field, string(deletions))
	}
}

// compareSearch requires OpenSearch's result, if that accepts the search. It returns that result.
func (c *valueComparison) compareSearch(description, routing, filter, aggregation string) apitest.Response {
	body := fmt.Sprintf(`{"size":0,"query":{"bool":{"filter":[{"term":{"_routing":%q}},%s]}},"aggs":{%s}}`, routing, filter, aggregation)
	actual, expected := c.subject.Send("POST "+c.index+"/_search", body), c.reference.Send("POST "+c.index+"/_search", body)
	if expected.Status == 200 && normalizeQueryResponse(actual) != normalizeQueryResponse(expected) {
		c.t.Errorf("%s: %s\nsyncset:    %.1500s\nOpenSearch: %.1500s", description, body, normalizeQueryResponse(actual), normalizeQueryResponse(expected))
	}
	return expected
}

func (c *valueComparison) pickZone(format string) string {
	if strings.HasSuffix(format, "basic_date") { // OpenSearch ignores the time zone in this format.
		return "UTC"
	}
	return c.pickText(valueZones...)
}

func (c *valueComparison) pickComparison() string {
	return c.pickText("gt", "gte", "lt", "lte")
}

func quoteJSON(text string) string {
	quoted, _ := json.Marshal(text)
	return string(quoted)
}

var (
	zoneSuffixPattern = regexp.MustCompile(`(Z|[+-]\d\d(:?\d\d)*|[A-Z][A-Za-z_]+(/\w+)?)?$`)
	fractionPattern   = regexp.MustCompile(`([.,]\d+)?(Z|[+-][\d:]+)?$`)
	digitsPattern     = regexp.MustCompile(`\d+`)
)

// mutateDate returns another spelling, which may be invalid.
func (c *valueComparison) mutateDate(text string) string {
	numbers := append(digitsPattern.FindAllStringIndex(text, -1), []int{0, len(text)})
	number := numbers[c.IntN(len(numbers))]
	start, end := number[0], number[1]
	switch c.IntN(9) {
	case 0:
		return text[:start] + strings.TrimPrefix(text[start:], "0")
	case 1:
		return text[:end]
	case 2:
		return text[:start] + c.pickText("0", "00", "1", "12", "13", "24", "31", "60", "001", "0000", "2026", "12026") + text[end:]
	case 3:
		return c.pickText("-", "+", "+1", "-1", "1", "0", " ") + text
	case 4, 5:
		return zoneSuffixPattern.ReplaceAllLiteralString(text, c.pickText("", "Z", "z", "+05", "-0530", "+05:30", "-00:00", "+0000", "+00", "+05:30:15", "+053015", "+19:00",
			"+5", "UTC", "UT", "GMT", "GMT0", "UTC+01:00", "GMT-03:30", "GMT+1", "Japan", "Europe/Berlin", "Etc/GMT+10", "Zulu", "Mars/Olympus"))
	case 6:
		return fractionPattern.ReplaceAllString(text, c.pickText("", ".", ".5", ",25", ".1234", ".123456", ".123456789", ".1234567891")+"$2")
	case 7:
		return text[:end] + c.pickText("T", "T7", "T07", "T07:05", "T07:05:03", "T07:05.5", "T07Z", "T7:5:3.2Z", " 07:05:03Z")
	}
	return c.pickText(strings.ToLower(text), strings.Replace(text, "T", " ", 1), text+" ")
}

// lenientFormats read some values that OpenSearch refuses, beyond those of release 0.5.0. So does a list of alternatives, after an impossible day in one.
var lenientFormats = regexp.MustCompile(`^epoch|rfc3339|MMMM|LLLL|EEEE|\|\|`)

// TestDifferentialDateFormats has OpenSearch print random dates in each format, and varies those texts. It compares the printed
// texts, the values of documents, and the ranges that the texts bound.
func TestDifferentialDateFormats(t *testing.T) {
	const instantCount, mutationCount, rangeCount = 8, 120, 4
	compareForEachSeed(t, func(c *valueComparison) {
		definitions, instantField := []string{}, fmt.Sprint("v", len(dateFormats))
		for _, format := range slices.Concat(dateFormats, []string{"epoch_millis"}) {
			definitions = append(definitions, `{"type":"date","format":`+quoteJSON(format)+`}`)
		}
		c.createIndex(definitions)
		var instants []string
		for range instantCount {
			step := []time.Duration{time.Millisecond, time.Second, time.Hour}[c.IntN(3)]
			instants = append(instants, fmt.Sprint(time.Unix(c.Int64N(100*365*86400)-20*365*86400, c.Int64N(1e9)).Truncate(step).UnixMilli()))
		}
		c.storeValues(instantField, instants)
		c.reference.RequireStatus(200, "POST "+c.index+"/_refresh", "")
		valuesByFormat, isAcceptedByFormat := map[string][]string{}, map[string][]bool{}
		for i, format := range dateFormats {
			printed := c.compareSearch(format, instantField, `{"match_all":{}}`, fmt.Sprintf(
				`"a":{"date_histogram":{"field":%q,"fixed_interval":"1ms","min_doc_count":1,"format":%s,"time_zone":%q}}`, instantField, quoteJSON(format), c.pickZone(format)))
			texts := printed.GetField("aggregations.a.buckets.#.key_as_string").Array()
			if len(texts) != instantCount {
				c.t.Fatalf("%s: OpenSearch has printed %s", format, printed.Body)
			}
			for number := range instantCount + mutationCount {
				text := texts[number%instantCount].Str
				for range min(number/instantCount, 1+c.IntN(2)) {
					text = c.mutateDate(text)
				}
				value := quoteJSON(text)
				if gjson.Parse(text).Type == gjson.Number && json.Valid([]byte(text)) && c.IntN(2) == 0 {
					value = text
				}
				valuesByFormat[format] = append(valuesByFormat[format], value)
			}
			isAcceptedByFormat[format] = c.storeValues(fmt.Sprint("v", i), valuesByFormat[format])
		}
		c.reference.RequireStatus(200, "POST "+c.index+"/_refresh", "")
		for i, format := range dateFormats {
			field, values := fmt.Sprint("v", i), valuesByFormat[format]
			parsed, err := dates.ParseFormat(format)
			testutil.RequireNoError(c.t, err)
			c.compareValues(field, format, values, isAcceptedByFormat[format], func(text string) bool {
				return lenientFormats.MatchString(format) || parsed.HasFallbackFor(text)
			})
			for count, number := 0, 0; count < rangeCount && number < len(values); number += 1 + c.IntN(len(values)/rangeCount) {
				// With a negative number, OpenSearch's lte excludes that number.
				if bound := gjson.Parse(values[number]).String(); isAcceptedByFormat[format][number] && !strings.HasPrefix(bound, "-") {
					filter := fmt.Sprintf(`{"range":{%q:{%q:%s%s}}}`, field, c.pickComparison(), quoteJSON(bound), c.pickText("", fmt.Sprintf(`,"time_zone":%q`, c.pickZone(format))))
					c.compareSearch(format, field, filter, fmt.Sprintf(`"a":{"terms":{"field":%q,"size":3,"shard_size":1000,"order":{"_key":%q}}}`, field, c.pickText("asc", "desc")))
					count++
				}
			}
		}
	})
}

// generateScalar returns a JSON value that is a number of some type, or nearly one.
func (c *valueComparison) generateScalar() string {
	if c.IntN(10) == 0 {
		return c.pickText("true", "false", `"true"`, `"false"`, `""`, `" "`, `"True"`, `"NaN"`, `"Infinity"`, `"0x10"`, `"0x1p3"`, `"1_0"`, `"٣"`, `"."`, "null", `"null"`)
	}
	text := c.pickText("", "", "-") + c.pickText("0", "1", "7", "127", "128", "129", "32767", "32768", "65504", "65520", "16777217", "2147483647", "2147483648", "9007199254740993",
		"9223372036854775807", "9223372036854775808", "18446744073709551615", "18446744073709551616", fmt.Sprint(c.IntN(3000)), fmt.Sprint(c.Uint64()>>c.IntN(64))) +
		c.pickText("", "", "", ".0", ".5", ".005", ".99999999999999999999", fmt.Sprintf(".%d", c.IntN(1e6))) + c.pickText("", "", "", "", "e0", "E2", "e+1", "e-3", "e-30", "e40")
	switch c.IntN(8) {
	case 0, 1:
		return quoteJSON(text)
	case 2:
		return quoteJSON(c.pickText("+", " ", "00", "\t", ".") + text)
	case 3:
		return quoteJSON(text + c.pickText(" ", "\n", "f", "D", "L", "."))
	}
	return text
}

// lenientTypes drop some fractions that OpenSearch refuses: beyond the highest short or integer, or too small for a double.
var lenientTypes = regexp.MustCompile(`short|integer|unsigned_long","coerce`)

// unreliableBounds are null, the two numbers that overflow in OpenSearch's ranges of an unsigned_long, and the strings that
// it compares partly as a double and partly as written.
var unreliableBounds = regexp.MustCompile(`^null$|18446744073709551615|-9223372036854775808|NaN|Infinity|^".*(\d{10}.*[.eE]|\.\d{10})`)

// TestDifferentialValues compares the values that documents have in fields of the other types, and searches for those values.
func TestDifferentialValues(t *testing.T) {
	const valueCount, searchCount = 500, 25
	compareForEachSeed(t, func(c *valueComparison) {
		definitions := []string{`{"type":"keyword"}`, `{"type":"keyword","ignore_above":4,"null_value":"none"}`, `{"type":"boolean"}`, `{"type":"boolean","null_value":true}`}
		for _, typeName := range strings.Fields(`"byte" "short" "integer" "long" "unsigned_long" "half_float" "float" "double" "scaled_float","scaling_factor":100`) {
			definitions = append(definitions, `{"type":`+typeName+`}`, `{"type":`+typeName+`,"coerce":false,"null_value":3}`)
		}
		c.createIndex(definitions)
		valuesByField, isAcceptedByField := make([][]string, len(definitions)), make([][]bool, len(definitions))
		for i := range definitions {
			for range valueCount {
				valuesByField[i] = append(valuesByField[i], c.generateScalar())
			}
			isAcceptedByField[i] = c.storeValues(fmt.Sprint("v", i), valuesByField[i])
		}
		c.reference.RequireStatus(200, "POST "+c.index+"/_refresh", "")
		for i, definition := range definitions {
			field, values := fmt.Sprint("v", i), valuesByField[i]
			c.compareValues(field, definition, values, isAcceptedByField[i], func(string) bool { return lenientTypes.MatchString(definition) })
			for count, number := 0, 0; count < searchCount && number < len(values); number++ {
				if !unreliableBounds.MatchString(values[number]) {
					filter := c.pickText(fmt.Sprintf(`{"term":{%q:%s}}`, field, values[number]), fmt.Sprintf(`{"range":{%q:{%q:%s}}}`, field, c.pickComparison(), values[number]))
					c.compareSearch(definition, field, filter, fmt.Sprintf(`"a":{"terms":{"field":%q,"size":3,"shard_size":1000}}`, field))
					count++
				}
			}
		}
	})
}
