//go:build !linux

package background

import (
	"os"
	"runtime"
)

func yieldCore() {
	runtime.Gosched()
}

func startWriteback(*os.File) {}
