// Package experiment rotates through variants of the event loop, on every process at the same time.
package experiment

import "time"

// Count is the number of variants.
const Count = 7

// GetVariant changes every four seconds.
func GetVariant(now time.Time) int { return int(now.Unix() / 4 % Count) }

// Is reports whether one of variants is in force.
func Is(variants ...int) bool {
	current := GetVariant(time.Now())
	for _, v := range variants {
		if v == current {
			return true
		}
	}
	return false
}
