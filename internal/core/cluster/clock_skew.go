package cluster

import "time"

const (
	// VersionClockChecks adds index.version_time_unit, version_type=force and the comparison of clocks with the leader's.
	VersionClockChecks = Version3
	// MaxClockSkew is how far a process's clock may be from the leader's while the process checks versions against it.
	MaxClockSkew = 5 * time.Minute
)
