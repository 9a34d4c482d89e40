package dates

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"syncset/internal/query/plan"
	"syncset/internal/testutil"
)

const isoLayout = "2006-01-02T15:04:05.000Z07:00"

func parseISO(t *testing.T, text string) int64 {
	parsed, err := time.Parse(time.RFC3339, text)
	testutil.RequireNoError(t, err)
	return parsed.UnixMilli()
}

func TestEvaluateMath(t *testing.T) {
	const defaultFormat, oslo = DefaultFormat, "Europe/Oslo"
	now := parseISO(t, "2026-01-31T14:15:16Z")
	for _, test := range []struct {
		format, zone, expression string
		roundsUp                 bool
		// expected is empty for an error.
		expected string
	}{
		{defaultFormat, "", "now-1h", false, "2026-01-31T13:15:16.000Z"},
		{defaultFormat, "", "now+M/d", true, "2026-02-28T23:59:59.999Z"},
		{defaultFormat, oslo, "now/w", false, "2026-01-25T23:00:00.000Z"},
		{defaultFormat, "", "2026-03", true, "2026-03-01T23:59:59.999Z"},
		{defaultFormat, "", "2026", false, "2026-01-01T00:00:00.000Z"},
		{defaultFormat, "", "-1.5", true, "1969-12-31T23:59:59.998Z"},
		{defaultFormat, oslo, "2026-01-07T14:15:00,5+0300", true, "2026-01-07T11:15:00.500Z"},
		{defaultFormat, "", "2026-01-07T14:15Europe/Oslo", false, "2026-01-07T13:15:00.000Z"},
		// 02:30 is skipped in March, and repeated in October.
		{defaultFormat, oslo, "2026-03-29T02:30", false, "2026-03-29T01:30:00.000Z"},
		{defaultFormat, oslo, "2025-10-26T02:30", false, "2025-10-26T00:30:00.000Z"},
		{defaultFormat, oslo, "2025-10-26T01:30:00Z||/h", false, "2025-10-26T01:00:00.000Z"},
		{defaultFormat, oslo, "2026-03-28T12:00||+1d", false, "2026-03-29T10:00:00.000Z"},
		{"epoch_second", "", "1767795300", true, "2026-01-07T14:15:00.999Z"},
		{"date_time", "", "2026-01-07T14:15:00.5+01", false, "2026-01-07T13:15:00.500Z"},
		{"date", "", "2026-1-7", false, "2026-01-07T00:00:00.000Z"},
		{"d MMM yyyy h:mm a", "", "7 Jan 2026 2:15 PM", true, "2026-01-07T14:15:59.999Z"},
		{"yyyy-MM-dd'T'HH:mm:ssX", "", "2026-01-07T15:30:00+0530", false, "2026-01-07T10:00:00.000Z"},
		{"yyyyMMddHHmmssSSS", "", "20260107141500250", false, "2026-01-07T14:15:00.250Z"},
		{"yyyy[-MM]", oslo, "2026", false, "2025-12-31T23:00:00.000Z"},
		{"date_time", "", "2026-01-07T14:15:00Z", false, "2026-01-07T14:15:00.000Z"},
		{"d MMMM yyyy", "", "7 January 2026", false, "2026-01-07T00:00:00.000Z"},
		{defaultFormat, "", "2026-01-07T14:15:00+01:00:30", false, "2026-01-07T13:14:30.000Z"},
		{"strict_date", "", "2026-1-7", false, ""},
		{"yyyy-MM-dd HH:mm:ss", "", "2026-01-07 14:15:00.5", false, ""},
		{"yyyy-MM-dd HH:mm:ss", "", "2026-01-07 4:15:00", false, ""},
		{defaultFormat, "", "2026-02-30", false, ""},
		{defaultFormat, "", "2026-01-07T24:00", false, ""},
		{defaultFormat, "", "2026-01-07Z", false, ""},
		{defaultFormat, "", "", false, ""},
		{defaultFormat, "", "now+999999999y", false, ""},
		{defaultFormat, "", "now/2d", false, ""},
	} {
		format, err := ParseFormat(test.format)
		testutil.RequireNoError(t, err)
		zone, err := LoadZone(test.zone)
		testutil.RequireNoError(t, err)
		actual := ""
		if date, err := format.EvaluateMath(test.expression, now, zone, test.roundsUp); err == nil {
			actual = time.UnixMilli(date).UTC().Format(isoLayout)
		}
		if actual != test.expected {
			t.Errorf("%+v gave %q", test, actual)
		}
	}
}

func TestUnsupportedFormatsAndZonesAreRefused(t *testing.T) {
	for _, format := range []string{"", "yyyy||", "week_date", "HH:mm", "yyyy-DDD", "yy-MM", "yyyy-dd H", "YYYY-MM-dd", "yyyy]", "yyyy'at", "yyyy{1,2}", "yyyy z", "yyyy-MM-ddd", "yyyy SSSSSSSSSS"} {
		if _, err := ParseFormat(format); err == nil {
			t.Errorf("format %q was accepted", format)
		}
	}
	for _, zone := range []string{"Local", "Europe", "Europe/../UTC", "/etc/localtime", "+19:00", "+1:00", "UTC+", "Mars/Olympus"} {
		if _, err := LoadZone(zone); err == nil {
			t.Errorf("time zone %q was accepted", zone)
		}
	}
}

func TestNamedFormatsCompile(t *testing.T) {
	for _, texts := range namedPatterns {
		for _, text := range texts {
			_, err := compilePattern(text, true)
			testutil.RequireNoError(t, err)
		}
	}
}

func TestFormatsOfVersion5AreRecognized(t *testing.T) {
	for text, expected := range map[string]bool{
		DefaultFormat: true, "EEE, d MMM yyyy'T'HH:mm:ss.SSSXXX||strict_basic_date": true, "date||rfc3339_lenient": false,
		"yyyy[-MM]": false, "yyyyMMddHHmmssSSS": false, "yyyy-MM-dd H": false, "yyyy XXXX": false, "dateTime": false,
	} {
		format, err := ParseFormat(text)
		if testutil.RequireNoError(t, err); format.IsKnownToVersion5() != expected {
			t.Errorf("IsKnownToVersion5 of %q is %t", text, !expected)
		}
	}
}

// Package time reads ZONEINFO once, so this test runs again in a process whose database has Asia/Almaty at +11:00.
func TestZonesAreIndependentOfTheHost(t *testing.T) {
	if os.Getenv("SYNCSET_TEST_HAS_OTHER_ZONES") == "" {
		directory := t.TempDir()
		data := slices.Concat([]byte("TZif"), make([]byte, 35), []byte{1, 0, 0, 0, 4, 0, 0, 0x9a, 0xb0, 0, 0}, []byte("+11\x00"))
		testutil.RequireNoError(t, errors.Join(os.Mkdir(directory+"/Asia", 0o700), os.WriteFile(directory+"/Asia/Almaty", data, 0o600)))
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		command.Env = append(os.Environ(), "SYNCSET_TEST_HAS_OTHER_ZONES=1", "ZONEINFO="+directory)
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	hostZone, hostError := time.LoadLocation("Asia/Almaty")
	zone, err := LoadZone("Asia/Almaty")
	testutil.RequireNoError(t, errors.Join(hostError, err))
	instant := time.UnixMilli(parseISO(t, "2026-01-07T00:00:00Z"))
	if offset, hostOffset := getOffset(instant.In(zone)), getOffset(instant.In(hostZone)); offset != 5*time.Hour || hostOffset != 11*time.Hour {
		t.Errorf("the offset is %s and the host's %s, expected 5h and 11h", offset, hostOffset)
	}
}

func TestEveryZoneIsFoundByItsName(t *testing.T) {
	for _, listed := range listZones() {
		if name, zone := findZonePrefix(listed.name + "]"); zone == nil || name != listed.name || zone.String() != name {
			t.Errorf("the zone of %q is %v, with the name %q", listed.name, zone, name)
		}
	}
}

func FuzzParseDate(f *testing.F) {
	f.Add(DefaultFormat, "2026-01-07T14:15:00.5UTC+01:00")
	f.Add("EEEE yyyyMMdd['T'hh:mm a XVV]||date_time", "Wed 20260107T02:15 PM +01Europe/Oslo")
	f.Fuzz(func(_ *testing.T, formatText, text string) {
		if format, err := ParseFormat(formatText); err == nil {
			date, _ := format.ParseDate(text)
			format.FormatDate(date, time.FixedZone("", -3723))
		}
	})
}

func TestBucketsAroundTransitions(t *testing.T) {
	for _, test := range []struct {
		interval *plan.Interval
		date     string
		expected []string
	}{
		{&plan.Interval{CalendarUnit: "h", TimeZone: "Europe/Oslo"}, "2025-10-26T00:30:00Z", []string{"2025-10-26T02:00:00+02:00", "2025-10-26T02:00:00+01:00", "2025-10-26T03:00:00+01:00"}},
		{&plan.Interval{CalendarUnit: "d", TimeZone: "America/Sao_Paulo"}, "2018-11-03T12:00:00Z", []string{"2018-11-03T00:00:00-03:00", "2018-11-04T01:00:00-02:00", "2018-11-05T00:00:00-02:00"}},
		{&plan.Interval{FixedMs: 45 * 60_000, TimeZone: "Europe/Oslo"}, "2026-03-29T00:59:00Z", []string{"2026-03-29T01:30:00+01:00", "2026-03-29T03:00:00+02:00", "2026-03-29T03:45:00+02:00"}},
		{&plan.Interval{CalendarUnit: "q", OffsetMs: 3_600_000}, "1969-10-01T00:30:00Z", []string{"1969-07-01T01:00:00Z", "1969-10-01T01:00:00Z", "1970-01-01T01:00:00Z"}},
	} {
		rounding, err := NewRounding(test.interval)
		testutil.RequireNoError(t, err)
		key := rounding.RoundDate(parseISO(t, test.date))
		for _, expected := range test.expected {
			if key != parseISO(t, expected) {
				t.Errorf("%v: key is %s, expected %s", test.interval, time.UnixMilli(key).In(rounding.GetZone()), expected)
			}
			key, _ = rounding.GetNextKey(key)
		}
	}
}
