//go:build !linux

package background

import "runtime"

func yieldCore() {
	runtime.Gosched()
}
