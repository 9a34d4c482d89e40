// Package dates parses, prints and rounds dates as OpenSearch does. A date is a number of milliseconds since 1970.
package dates

import (
	"archive/zip"
	_ "embed"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"
)

// zoneArchive is release 2025c of the IANA time zone database, as Go distributes it. time.LoadLocation would prefer the
// host's, so that nodes could disagree. A date can name its zone, so an update must raise fields.dateRevision.
//
//go:generate sh -c "cp $(go env GOROOT)/lib/time/zoneinfo.zip ."
//go:embed zoneinfo.zip
var zoneArchive string

type namedZone struct {
	name string
	load func() *time.Location
}

// listZones is sorted by name.
var listZones = sync.OnceValue(func() (zones []namedZone) {
	archive, _ := zip.NewReader(strings.NewReader(zoneArchive), int64(len(zoneArchive))) // A test loads every zone.
	for _, file := range archive.File {
		zones = append(zones, namedZone{file.Name, sync.OnceValue(func() *time.Location {
			data, _ := fs.ReadFile(archive, file.Name)
			zone, _ := time.LoadLocationFromTZData(file.Name, data)
			return zone
		})})
	}
	slices.SortFunc(zones, func(left, right namedZone) int { return strings.Compare(left.name, right.name) })
	return zones
})

// findZonePrefix returns the zone with the longest name that text starts with, or nil.
func findZonePrefix(text string) (name string, zone *time.Location) {
	for zones := listZones(); text != "" && 'A' <= text[0]; {
		index, isFound := slices.BinarySearchFunc(zones, text, func(zone namedZone, text string) int { return strings.Compare(zone.name, text) })
		if isFound {
			return text, zones[index].load()
		} else if index == 0 {
			break
		}
		// Any name that text starts with is also a prefix of the name before text.
		previous, length := zones[index-1].name, 0
		for length < len(previous) && previous[length] == text[length] {
			length++
		}
		text = text[:length]
	}
	return "", nil
}

// getOffsetPrefix returns the name of UTC that text starts with, or "".
func getOffsetPrefix(text string) string {
	for _, prefix := range [...]string{"UTC", "UT", "GMT"} {
		if strings.HasPrefix(text, prefix) {
			return prefix
		}
	}
	return ""
}

// LoadZone returns the time zone with an IANA name or an offset such as +01:00. The empty name is UTC.
func LoadZone(name string) (*time.Location, error) {
	if name == "" || name == "Z" {
		return time.UTC, nil
	} else if prefix, zone := findZonePrefix(name); prefix == name {
		return zone, nil
	}
	prefix := getOffsetPrefix(name)
	offsetText := name[len(prefix):]
	if offsetText == "" {
		return time.FixedZone(prefix, 0), nil
	} else if len(offsetText) == len("+1") {
		offsetText = offsetText[:1] + "0" + offsetText[1:]
	}
	for _, separator := range [...]string{":", ""} {
		offset := newOffsetElement(1, len(offsetPartSeconds), separator, "+00:00:00")
		if seconds, remaining, isValid := offset.readOffset(offsetText); isValid && remaining == "" {
			if seconds != 0 || prefix == "" {
				prefix = string(zoneOffsetElement.appendOffset([]byte(prefix), seconds))
			}
			return time.FixedZone(prefix, int(seconds)), nil
		}
	}
	return nil, fmt.Errorf("time zone is [%.100s], expected an offset such as +01:00 or a name such as Europe/Oslo", name)
}

func getZoneName(zone *time.Location) string {
	if zone == time.UTC {
		return "Z"
	}
	return zone.String()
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
