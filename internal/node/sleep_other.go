//go:build !linux

package node

import "time"

func sleepOnProcessor(wakeTime time.Time) {
	time.Sleep(time.Until(wakeTime))
}
