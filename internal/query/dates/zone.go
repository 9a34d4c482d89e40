// Package dates parses, prints and rounds dates as OpenSearch does. A date is a number of milliseconds since 1970.
package dates

import (
	"fmt"
	"regexp"
	"strings"
	"time"
	_ "time/tzdata" // A node's machine may lack the time zone database.

	lru "github.com/hashicorp/golang-lru/v2"
)

const zoneCacheSize = 1024

var (
	zoneNamePattern = regexp.MustCompile(`^[A-Z][\w+-]{1,30}(/[A-Z][\w+-]{1,30}){0,2}$`)
	// lru.New fails only for a size below 1.
	zoneCache, _  = lru.New[string, *time.Location](zoneCacheSize)
	offsetLayouts = map[int]string{3: "-07", 5: "-0700", 6: "-07:00"}
)

// LoadZone returns the time zone with an IANA name or an offset such as +01:00. The empty name is UTC.
func LoadZone(name string) (*time.Location, error) {
	if name == "" || name == "Z" || name == "UTC" {
		return time.UTC, nil
	}
	if zone, isCached := zoneCache.Get(name); isCached {
		return zone, nil
	}
	const maxOffsetSeconds = 18 * 3600
	var zone *time.Location
	offsetText := strings.TrimPrefix(strings.TrimPrefix(name, "UTC"), "GMT")
	if layout := offsetLayouts[len(offsetText)]; layout != "" && strings.ContainsAny(offsetText[:1], "+-") {
		parsed, err := time.Parse(layout, offsetText)
		if _, offset := parsed.Zone(); err == nil && max(offset, -offset) <= maxOffsetSeconds {
			zone = time.FixedZone("", offset)
		}
	} else if name != "Local" && zoneNamePattern.MatchString(name) {
		zone, _ = time.LoadLocation(strings.Clone(name))
	}
	if zone == nil {
		return nil, fmt.Errorf("time zone is [%.100s], expected an offset such as +01:00 or a name such as Europe/Oslo", name)
	}
	zoneCache.Add(strings.Clone(name), zone)
	return zone, nil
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
