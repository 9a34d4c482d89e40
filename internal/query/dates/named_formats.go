package dates

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	digits = "0123456789"
	day    = 24 * time.Hour
)

// epochFormat is epoch_millis or epoch_second. As in OpenSearch, a query's time zone makes such a number a wall time,
// and the fraction of a second counts forward also from a negative number.
type epochFormat struct{ isInSeconds bool }

func (f epochFormat) parseDate(text string, zone *time.Location, roundsUp bool) (int64, bool) {
	whole, fraction, hasFraction := strings.Cut(text, ".")
	date, err := strconv.ParseInt(whole, 10, 64)
	if err != nil || whole[0] == '+' || strings.Trim(fraction, digits) != "" {
		return 0, false
	}
	if f.isInSeconds {
		if date >= math.MaxInt64/1000 || date <= math.MinInt64/1000 {
			return 0, false
		}
		if roundsUp && !hasFraction {
			fraction = "999"
		}
		date = 1000*date + convertDigits((fraction + "000")[:3])
	} else if whole[0] == '-' && strings.Trim(fraction, "0") != "" && date > math.MinInt64 {
		date--
	}
	return convertWallTime(time.UnixMilli(date).UTC(), zone), true
}

func (f epochFormat) formatDate(instant time.Time) string {
	if f.isInSeconds {
		return strconv.FormatInt(instant.Unix(), 10) + instant.Format(".999")
	}
	return strconv.FormatInt(instant.UnixMilli(), 10)
}

// The parts of namedPatterns.
const (
	strictDate, lenientDate = "uuuu[-MM[-dd]]", "u{1,5}[-M{1,2}[-d{1,2}]]"
	lenientMinute           = lenientDate + "'T'H{1,2}:m{1,2}"
	strictSecond            = strictDate + "'T'HH:mm:ss"
	basicSecond             = "u{4,4}MMdd'T'HHmmss"
	namedFraction           = ".S{1,9}"
	optionalFraction        = "[.S{1,9}][,S{1,9}]"
	optionalZone            = "[VV][X]"
	isoPrinter              = strictSecond + ".SSSXXX"
)

// namedPatterns has OpenSearch's names for calendar dates. The first pattern of each prints, and the others parse.
var namedPatterns = map[string][]string{
	"basic_date":                       {"u{4,4}MMdd", "u{1,4}M{1,2}d{1,2}"},
	"basic_date_time":                  {basicSecond + ".SSSXXX", basicSecond + namedFraction + "VV", basicSecond + namedFraction + "X"},
	"basic_date_time_no_millis":        {basicSecond + "XXX", basicSecond + "VV", basicSecond + "X"},
	"date":                             {strictDate, lenientDate},
	"date_hour":                        {strictDate + "'T'HH", lenientDate + "'T'H{1,2}"},
	"date_hour_minute":                 {strictDate + "'T'HH:mm", lenientMinute},
	"date_hour_minute_second":          {strictSecond, lenientMinute + ":s{1,2}"},
	"date_hour_minute_second_fraction": {strictSecond + ".SSS", lenientMinute + ":s{1,2}" + namedFraction},
	"date_hour_minute_second_millis":   {strictSecond + ".SSS", lenientMinute + ":s{1,2}.S{1,3}"},
	"date_optional_time":               {isoPrinter, lenientDate + "['T'[H{1,2}[:m{1,2}[:s{1,2}]" + optionalFraction + optionalZone + "]]]"},
	"date_time":                        {isoPrinter, lenientMinute + "[:s{1,2}" + namedFraction + "]XXX", lenientMinute + "[:s{1,2}" + namedFraction + "]X"},
	"date_time_no_millis":              {strictSecond + "VV", lenientMinute + "[:s{1,2}][VV]", lenientMinute + "[:s{1,2}]X"},
	"iso8601":                          {isoPrinter, strictDate + "['T'[HH[:mm[:ss" + optionalFraction + "]]]" + optionalZone + "]"},
	"year":                             {"u{1,18}", "u{1,18}"},
	"year_month":                       {"uuuu-MM", "u{1,18}-M"},
	"year_month_day":                   {strictDate, "u{1,18}-M-d"},
	"rfc3339_lenient": {
		isoPrinter, "u{4,4}[-MM[-dd]]", "u{4,4}-MM-dd['T']['t'][ ]HH:mm[:ss" + optionalFraction + "]XXX", "u{4,4}-MM-dd['T']['t'][ ]HH:mm[:ss" + optionalFraction + "]'z'",
	},

	"strict_date":                             {strictDate, "uuuu-MM-dd"},
	"strict_date_hour":                        {strictDate + "'T'HH", "uuuu-MM-dd'T'HH"},
	"strict_date_hour_minute":                 {strictDate + "'T'HH:mm", "uuuu-MM-dd'T'HH:mm"},
	"strict_date_hour_minute_second":          {strictSecond, "uuuu-MM-dd'T'HH:mm:ss"},
	"strict_date_hour_minute_second_fraction": {strictSecond + ".SSS", strictSecond + namedFraction},
	"strict_date_hour_minute_second_millis":   {strictSecond + ".SSS", strictSecond + namedFraction},
	"strict_date_optional_time":               {isoPrinter, strictDate + "['T'[HH[:mm[:ss" + optionalFraction + "]]" + optionalZone + "]]"},
	"strict_date_optional_time_nanos":         {isoPrinter, strictDate + "['T'HH:mm:ss" + optionalFraction + optionalZone + "]"},
	"strict_date_time":                        {isoPrinter, strictSecond + "[" + namedFraction + "]VV", strictSecond + "[" + namedFraction + "]X"},
	"strict_date_time_no_millis":              {strictSecond + "XXX", strictSecond + "VV", strictSecond + "X"},
	"strict_year":                             {"uuuu", "uuuu"},
	"strict_year_month":                       {"uuuu-MM", "uuuu-MM"},
	"strict_year_month_day":                   {strictDate, strictDate},
}

// resolverStyles has the names that are not styleStrict, despite their prefix.
var resolverStyles = map[string]resolverStyle{
	"strict_date": styleLenient, "strict_date_hour": styleSmart, "strict_date_hour_minute": styleSmart, "strict_date_hour_minute_second": styleSmart,
}

// getNamedFormats returns the notation that prints, and then those that parse, by name.
var getNamedFormats = sync.OnceValue(func() map[string][]notation {
	milliseconds, seconds := epochFormat{}, epochFormat{isInSeconds: true}
	formats := map[string][]notation{"epoch_millis": {milliseconds, milliseconds}, "epoch_second": {seconds, seconds}}
	for name, texts := range namedPatterns {
		for _, text := range texts {
			compiled, _ := compilePattern(text, true) // A test compiles each.
			compiled.style = resolverStyles[name]
			formats[name] = append(formats[name], compiled)
		}
	}
	for _, name := range []string{"basic_date", "basic_date_time", "basic_date_time_no_millis"} {
		formats["strict_"+name] = formats[name] // OpenSearch lacks these names, but stored mappings may have them.
	}
	return formats
})

var capitalExpression = regexp.MustCompile(`[A-Z]`)

// findNamedFormat also accepts the deprecated names in camel case. It returns nil for a pattern.
func findNamedFormat(name string) []notation {
	if notations := getNamedFormats()[name]; notations != nil || strings.ContainsAny(name, " -/:") {
		return notations
	}
	return getNamedFormats()[strings.ToLower(capitalExpression.ReplaceAllString(name, "_$0"))]
}
