//go:build !race

package testutil

// TimeoutFactor scales the timeouts of CPU-bound work, which the race detector slows down by up to 25 times.
const TimeoutFactor = 1
