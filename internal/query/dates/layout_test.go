package dates

import "testing"

// Each expected date is the result of release 0.5.0.
func TestDatesOfVersion5AreStillRead(t *testing.T) {
	for _, test := range []struct{ format, text, expected string }{
		{"yyyy-mm-dd", "2026-01-07", "2026-01-07T00:01:00Z"},
		{"dd/mm/yyyy||epoch_millis", "07/01/2026", "2026-01-07T00:01:00Z"},
		{"yyyy-MM-dd'T", "2026-01-07T", "2026-01-07T00:00:00Z"},
		{"d-MMM-yyyy", "7-JAN-2026", "2026-01-07T00:00:00Z"},
		{"d MMM yyyy", "7 jan 2026", "2026-01-07T00:00:00Z"},
		{"M/d/yyyy HH:mm", "1/7/2026 4:15", "2026-01-07T04:15:00Z"},
		{"yyyy-MM-dd'T'HH:mm:ssXXX", "2026-01-07T4:15:00Z", "2026-01-07T04:15:00Z"},
		{"yyyy-MM-dd h:mm a", "2026-01-07 0:15 AM", "2026-01-07T00:15:00Z"},
		{"yyyyMd", "20261107", "2026-11-07T00:00:00Z"},
		{"strict_date_time", "2026-01-07T4:15:00,5+01", "2026-01-07T03:15:00.5Z"},
		{"strict_date_optional_time_nanos", "2026-01-07T", "2026-01-07T00:00:00Z"},
		{DefaultFormat, "2026-01-07T14:15+01:60", "2026-01-07T12:15:00Z"},
	} {
		format, err := ParseFormat(test.format)
		if err != nil {
			t.Error(err)
		} else if date, isValid := format.ParseDate(test.text); !isValid || date != parseISO(t, test.expected) || !format.IsKnownToVersion5() {
			t.Errorf("%+v gave date=%d, isValid=%t and IsKnownToVersion5=%t", test, date, isValid, format.IsKnownToVersion5())
		}
	}
}
