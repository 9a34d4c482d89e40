// Package version identifies the build.
package version

import (
	"cmp"
	"runtime/debug"
)

// number is the release that this source tree is, or will be. CHANGELOG.md has its changes.
const number = "0.6.0"

// release replaces number if scripts/build-release sets it with the linker's -X flag.
var release string

// Get returns the release's number.
func Get() string {
	return cmp.Or(release, number)
}

// GetCommit returns the Git commit of the build, with the suffix "-dirty" if files were modified, or "unknown".
func GetCommit() string {
	commit, suffix := "unknown", ""
	if build, isKnown := debug.ReadBuildInfo(); isKnown {
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value[:min(len(setting.Value), 12)]
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				suffix = "-dirty"
			}
		}
	}
	return commit + suffix
}
