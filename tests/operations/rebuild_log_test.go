package operations

import "testing"

// The writes exceed the retained log many times, so only the transfer's pin keeps them.
func TestWritesDuringARebuildNeedNoSecondTransfer(t *testing.T) {
	f := startRebuild(t)
	f.writeBatches(40, 60)
	f.requireResumption(0)
}
