// Package dates parses, prints and rounds dates as OpenSearch does. A date is a number of milliseconds since 1970.
package dates

import (
	_ "embed"
	"fmt"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // A node's machine may lack the time zone database.
)

// zoneNames lists the zones of time/tzdata, which takes as long to reject an unknown name as 32 KiB of JSON take to scan.
//
//go:generate sh -c "unzip -Z1 $(go env GOROOT)/lib/time/zoneinfo.zip | LC_ALL=C sort > zone_names.txt"
//go:embed zone_names.txt
var zoneNames string

var offsetLayouts = map[int]string{3: "-07", 5: "-0700", 6: "-07:00"}

// getZoneLoaders returns a function for each name, which loads its zone once.
var getZoneLoaders = sync.OnceValue(func() map[string]func() *time.Location {
	loaders := map[string]func() *time.Location{}
	for name := range strings.FieldsSeq(zoneNames) {
		loaders[name] = sync.OnceValue(func() *time.Location {
			zone, _ := time.LoadLocation(name)
			return zone
		})
	}
	return loaders
})

// LoadZone returns the time zone with an IANA name or an offset such as +01:00. The empty name is UTC.
func LoadZone(name string) (*time.Location, error) {
	if zone := findZone(name); zone != nil {
		return zone, nil
	}
	return nil, fmt.Errorf("time zone is [%.100s], expected an offset such as +01:00 or a name such as Europe/Oslo", name)
}

// findZone is LoadZone with nil for an invalid name.
func findZone(name string) *time.Location {
	if name == "" || name == "Z" || name == "UTC" {
		return time.UTC
	}
	const maxOffsetSeconds = 18 * 3600
	offsetText := strings.TrimPrefix(strings.TrimPrefix(name, "UTC"), "GMT")
	if layout := offsetLayouts[len(offsetText)]; layout != "" && strings.ContainsAny(offsetText[:1], "+-") {
		parsed, err := time.ParseInLocation(layout, offsetText, time.UTC)
		if _, offset := parsed.Zone(); err == nil && max(offset, -offset) <= maxOffsetSeconds {
			return time.FixedZone("", offset)
		}
	} else if loadZone := getZoneLoaders()[name]; loadZone != nil {
		return loadZone()
	}
	return nil
}

func getOffset(instant time.Time) time.Duration {
	_, seconds := instant.Zone()
	return time.Duration(seconds) * time.Second
}

// getWallTime returns the local date and time of instant, as a time in UTC.
func getWallTime(instant time.Time) time.Time {
	return instant.UTC().Add(getOffset(instant))
}

// resolveWallTime is the inverse of getWallTime. Unlike time.Date, it is defined at transitions: a repeated time is
// its first occurrence, and a skipped time moves forward by the length of the gap.
func resolveWallTime(wallTime time.Time, zone *time.Location) time.Time {
	const maxOffset = 24 * time.Hour
	earlierOffset, laterOffset := getOffset(wallTime.Add(-maxOffset).In(zone)), getOffset(wallTime.Add(maxOffset).In(zone))
	first, second := wallTime.Add(-earlierOffset).In(zone), wallTime.Add(-laterOffset).In(zone)
	if getOffset(first) != earlierOffset && getOffset(second) == laterOffset {
		return second
	}
	return first
}

// replaceWallTime is resolveWallTime in the zone of instant. It keeps the offset of instant if that is valid at wallTime.
func replaceWallTime(instant, wallTime time.Time) time.Time {
	if replaced := wallTime.Add(-getOffset(instant)).In(instant.Location()); getOffset(replaced) == getOffset(instant) {
		return replaced
	}
	return resolveWallTime(wallTime, instant.Location())
}
