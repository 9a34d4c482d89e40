//go:build !linux

package resources

import "context"

// CollapseHugePages has no effect on this platform.
func CollapseHugePages(context.Context) {}
