//go:build !race

package testutil

// HasRaceDetector reports whether the binary was built with -race.
const HasRaceDetector = false
