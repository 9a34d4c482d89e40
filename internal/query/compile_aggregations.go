package query

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/query/dates"
	"syncset/internal/query/fields"
	"syncset/internal/query/plan"
)

// aggregation has the options that apply after the shards' counts are merged.
type aggregation struct {
	name string
	// field has the aggregation's date format.
	field            fields.Field
	size, minCount   int
	isOrderedByCount bool
	// isCountDescending applies if isOrderedByCount is set. Keys then break ties.
	isCountDescending, isKeyDescending bool
	// rounding is set for a date_histogram.
	rounding *dates.Rounding
	// extendedKeys are the keys of the min and the max of extended_bounds, or nil.
	extendedKeys [2]*int64
}

const defaultTermCount = 10

func (c *compiler) compileAggregations(object gjson.Result) error {
	if object.Exists() && !object.IsObject() {
		return newSyntaxError("[aggs] is %s, expected an object", object.Raw)
	}
	for name, definition := range object.ForEach {
		if len(c.aggregations) == MaxAggregationCount {
			return fmt.Errorf("the request has more than %d aggregations", MaxAggregationCount)
		}
		if err := c.addAggregation(name.Str, definition); err != nil {
			return fmt.Errorf("aggregation [%s]: %w", name.Str, err)
		}
	}
	return nil
}

// The options that only tune OpenSearch's approximation or memory have no effect, because counts are exact.
var aggregationOptions = map[string][]string{
	"terms":          {"field", "missing", "format", "order", "min_doc_count", "size", "shard_size", "shard_min_doc_count", "execution_hint", "collect_mode"},
	"date_histogram": {"field", "missing", "format", "order", "min_doc_count", "calendar_interval", "fixed_interval", "time_zone", "offset", "extended_bounds"},
}

func (c *compiler) addAggregation(name string, definition gjson.Result) error {
	if _, err := parseOptions(definition, "an aggregation", "terms", "date_histogram"); err != nil {
		return err
	}
	kind, object, isSingle := getOnlyMember(definition, true)
	if !isSingle {
		return newSyntaxError("the definition is %s, expected [terms] or [date_histogram]", definition.Raw)
	}
	options, err := parseOptions(object, "a ["+kind+"] aggregation", aggregationOptions[kind]...)
	if err != nil {
		return err
	} else if options["field"].Type != gjson.String {
		return newSyntaxError("[field] is missing")
	}
	counted := &plan.Aggregation{}
	if counted.Field, err = c.addField(options["field"].Str); err != nil {
		return err
	}
	builder := c.newRangeBuilder(counted.Field)
	if builder.field.Format == nil && (kind == "date_histogram" || options["format"].Exists()) {
		return fmt.Errorf("field [%s] is not a date, which [date_histogram] and [format] require", options["field"].Str)
	} else if err := builder.setDateOptions(options); err != nil {
		return err
	}
	if missing := options["missing"]; missing.Type != gjson.Null {
		if counted.MissingValue, err = builder.parseValue(missing); err != nil {
			return err
		}
	}
	compiled := aggregation{name: name, field: builder.field}
	if kind == "terms" {
		err = compiled.setTermsOptions(options)
	} else if counted.Interval, err = parseInterval(options); err == nil {
		err = compiled.setHistogramOptions(options, counted.Interval, builder)
	}
	err = cmp.Or(err, compiled.setOrder(options["order"]))
	c.aggregations, c.Plan.Aggregations = append(c.aggregations, compiled), append(c.Plan.Aggregations, counted)
	return err
}

func (a *aggregation) setTermsOptions(options map[string]gjson.Result) error {
	var sizeError, countError error
	a.size, sizeError = parseCount(options, "size", defaultTermCount, 1)
	a.size = min(a.size, MaxBucketCount+1) // So many buckets are refused anyway.
	a.minCount, countError = parseCount(options, "min_doc_count", 1, 1)
	a.isOrderedByCount, a.isCountDescending = true, true
	return cmp.Or(sizeError, countError)
}

func (a *aggregation) setHistogramOptions(options map[string]gjson.Result, interval *plan.Interval, builder *rangeBuilder) error {
	var roundingError, countError error
	a.rounding, roundingError = dates.NewRounding(interval)
	a.minCount, countError = parseCount(options, "min_doc_count", 0, 0)
	if err := cmp.Or(roundingError, countError); err != nil || !options["extended_bounds"].Exists() {
		return err
	}
	bounds, err := parseOptions(options["extended_bounds"], "[extended_bounds]", "min", "max")
	if err != nil {
		return err
	}
	for i, name := range []string{"min", "max"} {
		value := bounds[name]
		if value.Type == gjson.Null {
			continue
		}
		date := value.Int()
		if value.Type != gjson.Number {
			if date, err = builder.field.Format.EvaluateMath(value.String(), builder.now, builder.zone, false); err != nil {
				return err
			}
		}
		// OpenSearch rounds a bound without the offset, and then adds that.
		a.extendedKeys[i] = new(a.rounding.RoundDate(date + interval.OffsetMs))
	}
	if lowest, highest := a.extendedKeys[0], a.extendedKeys[1]; lowest != nil && highest != nil && *lowest > *highest {
		return fmt.Errorf("[extended_bounds] is %s, expected a [min] that is not above [max]", options["extended_bounds"].Raw)
	}
	return nil
}

// setOrder accepts an order by count, by key, or by count and then key.
func (a *aggregation) setOrder(order gjson.Result) error {
	var names []string
	return forEachElement(order, func(criterion gjson.Result) error {
		name, direction, isSingle := getOnlyMember(criterion, false)
		names = append(names, name)
		isDescending, err := parseDirection(direction)
		switch sequence := strings.Join(names, " "); {
		case isSingle && sequence == "_count":
			a.isOrderedByCount, a.isCountDescending = true, isDescending
		case isSingle && (sequence == "_key" || sequence == "_count _key"):
			a.isOrderedByCount, a.isKeyDescending = len(names) > 1, isDescending
		default:
			return newUnsupportedError("[order] with the value %s", order.Raw)
		}
		return err
	})
}

var calendarUnitsByName = map[string]string{
	"second": "s", "1s": "s", "minute": "m", "1m": "m", "hour": "h", "1h": "h", "day": "d", "1d": "d",
	"week": "w", "1w": "w", "month": "M", "1M": "M", "quarter": "q", "1q": "q", "year": "y", "1y": "y",
}

func parseInterval(options map[string]gjson.Result) (*plan.Interval, error) {
	calendar, isCalendar := options["calendar_interval"]
	fixed, isFixed := options["fixed_interval"]
	interval := &plan.Interval{CalendarUnit: calendarUnitsByName[calendar.Str], TimeZone: options["time_zone"].String()}
	var fixedError, offsetError error
	switch {
	case isCalendar == isFixed:
		return nil, newSyntaxError("expected either [calendar_interval] or [fixed_interval]")
	case isFixed:
		interval.FixedMs, fixedError = parseMilliseconds("fixed_interval", fixed)
	case interval.CalendarUnit == "":
		return nil, newSyntaxError("[calendar_interval] is %s, expected second, minute, hour, day, week, month, quarter or year", calendar.Raw)
	}
	if offset := options["offset"]; offset.Type == gjson.Number {
		interval.OffsetMs = offset.Int()
	} else if offset.Exists() {
		interval.OffsetMs, offsetError = parseMilliseconds("offset", offset)
	}
	return interval, cmp.Or(fixedError, offsetError)
}

var (
	durationPattern = regexp.MustCompile(`^([+-]?\d{1,10})(ms|s|m|h|d)$`)
	durationUnits   = map[string]time.Duration{"ms": time.Millisecond, "s": time.Second, "m": time.Minute, "h": time.Hour, "d": 24 * time.Hour}
)

func parseMilliseconds(name string, value gjson.Result) (int64, error) {
	match := durationPattern.FindStringSubmatch(value.Str)
	if match == nil {
		return 0, newSyntaxError("[%s] is %s, expected a duration in ms, s, m, h or d, such as 90m", name, value.Raw)
	}
	count, err := strconv.ParseInt(match[1], 10, 64)
	return count * durationUnits[match[2]].Milliseconds(), err
}
