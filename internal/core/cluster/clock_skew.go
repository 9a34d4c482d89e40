package cluster

import "time"

const (
	// MaxClockSkew is how far a process's clock may be from the leader's while the process checks versions against it.
	MaxClockSkew = 5 * time.Minute
)
