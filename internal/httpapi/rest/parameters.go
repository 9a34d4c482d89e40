package rest

import (
	"cmp"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// Bounds of the timeout parameter. A value outside them is clamped.
const (
	DefaultTimeout = 30 * time.Second
	// DocumentTimeout is the default of document requests. It is below the 10 s of opensearch-py and the
	// 30 s of the JavaScript client, which would otherwise resend a write whose outcome is unknown.
	DocumentTimeout = 8 * time.Second
	minTimeout      = 100 * time.Millisecond
	maxTimeout      = 10 * time.Minute
)

// parseQuery decodes the query string, and refuses parameters that the route does not declare.
func (c *Call) parseQuery(query string) error {
	for query != "" {
		var pair string
		if pair, query, _ = strings.Cut(query, "&"); pair == "" {
			continue
		}
		name, encoded, _ := strings.Cut(pair, "=")
		if !slices.Contains(c.Route.Parameters, name) && !slices.Contains(commonParameters, name) {
			return NewUnsupportedError("parameter [%s] of [%s]", name, c.Route.Name)
		}
		value, err := url.QueryUnescape(encoded)
		if err != nil || !utf8.ValidString(value) {
			return NewArgumentError("parameter [%s] is not percent-encoded UTF-8: [%s]", name, encoded)
		}
		if previous, isRepeated := c.LookupParameter(name); !isRepeated {
			c.parameters = append(c.parameters, Field{name, value})
		} else if previous != value {
			return NewArgumentError("parameter [%s] has two values: [%s] and [%s]", name, previous, value)
		}
	}
	c.GetTimeout()
	if len(c.parameters) > 0 {
		for _, name := range booleanParameters {
			c.GetBool(name, false)
		}
	}
	return c.GetParameterError()
}

// GetParameters returns the query parameters in order.
func (c *Call) GetParameters() []Field {
	return c.parameters
}

// LookupParameter returns a query parameter and whether it is present.
func (c *Call) LookupParameter(name string) (value string, isPresent bool) {
	for i := range c.parameters {
		if c.parameters[i].Name == name {
			return c.parameters[i].Value, true
		}
	}
	return "", false
}

// GetParameter returns a query parameter, or "" if it is absent.
func (c *Call) GetParameter(name string) string {
	value, _ := c.LookupParameter(name)
	return value
}

// GetList returns the elements of a comma-separated parameter.
func (c *Call) GetList(name string) []string {
	return SplitList(c.GetParameter(name))
}

// SplitList returns the non-empty elements of a comma-separated list, or nil.
func SplitList(list string) []string {
	if list == "" {
		return nil
	}
	return slices.DeleteFunc(strings.Split(list, ","), func(element string) bool { return element == "" })
}

// GetParameterError returns the first error of GetBool, GetChoice and GetCount, which return their
// default for an invalid value.
func (c *Call) GetParameterError() error {
	if c.parameterError == nil {
		return nil
	}
	return c.parameterError
}

func (c *Call) recordInvalidParameter(name, expected string) {
	if c.parameterError == nil {
		c.parameterError = NewArgumentError("parameter [%s] is [%s], expected %s", name, c.GetParameter(name), expected)
	}
}

// GetBool returns a boolean parameter. A parameter without a value is true.
func (c *Call) GetBool(name string, defaultValue bool) bool {
	value, isPresent := c.LookupParameter(name)
	if isPresent && (value == "" || value == "true" || value == "false") {
		return value != "false"
	}
	if isPresent {
		c.recordInvalidParameter(name, "[true] or [false]")
	}
	return defaultValue
}

// GetChoice returns a parameter that must be one of choices, or "" if it is absent.
func (c *Call) GetChoice(name string, choices ...string) string {
	value := c.GetParameter(name)
	if value != "" && !slices.Contains(choices, value) {
		c.recordInvalidParameter(name, "one of ["+strings.Join(choices, ", ")+"]")
		return ""
	}
	return value
}

// GetCount returns a non-negative integer parameter.
func (c *Call) GetCount(name string, defaultValue int) int {
	value, isPresent := c.LookupParameter(name)
	if !isPresent {
		return defaultValue
	}
	count, err := strconv.ParseUint(value, 10, 31)
	if err != nil {
		c.recordInvalidParameter(name, "a non-negative integer")
		return defaultValue
	}
	return int(count)
}

// AllCopies is the value of wait_for_active_shards=all.
const AllCopies = -1

// GetActiveCopyCount returns the wait_for_active_shards parameter, or AllCopies.
func (c *Call) GetActiveCopyCount(defaultValue int) int {
	if c.GetParameter("wait_for_active_shards") == "all" {
		return AllCopies
	}
	return c.GetCount("wait_for_active_shards", defaultValue)
}

var durationUnits = map[string]time.Duration{
	"nanos": time.Nanosecond, "micros": time.Microsecond, "ms": time.Millisecond,
	"s": time.Second, "m": time.Minute, "h": time.Hour, "d": 24 * time.Hour,
}

// GetTimeout returns the request's timeout parameter, or the route's default.
func (c *Call) GetTimeout() time.Duration {
	for _, name := range [...]string{"timeout", "cluster_manager_timeout", "master_timeout"} {
		if value, isPresent := c.LookupParameter(name); isPresent {
			timeout, isValid := ParseTimeout(value)
			if !isValid {
				c.recordInvalidParameter(name, "a duration such as 500ms or 30s")
			}
			return timeout
		}
	}
	return cmp.Or(c.Route.DefaultTimeout, DefaultTimeout)
}

// ParseTimeout parses an OpenSearch time value and clamps it to the supported range.
func ParseTimeout(value string) (timeout time.Duration, isValid bool) {
	switch value {
	case "-1":
		return maxTimeout, true
	case "0":
		return minTimeout, true
	}
	if timeout, isValid = ParseDuration(value); !isValid {
		return DefaultTimeout, false
	}
	return min(max(timeout, minTimeout), maxTimeout), true
}

// ParseDuration parses an OpenSearch time value, such as 90d. One that overflows gives the longest duration.
func ParseDuration(value string) (duration time.Duration, isValid bool) {
	unitName := strings.TrimLeft(value, "0123456789")
	unit := durationUnits[unitName]
	count, err := strconv.ParseInt(value[:len(value)-len(unitName)], 10, 64)
	if err != nil || unit == 0 {
		return 0, false
	}
	if count > math.MaxInt64/int64(unit) {
		return math.MaxInt64, true
	}
	return time.Duration(count) * unit, true
}
