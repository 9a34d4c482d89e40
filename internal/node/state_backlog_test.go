package node

import (
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/core/cluster"
)

func TestBacklogLastsFromASlowStateUntilItsConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var backlog stateBacklog
		confirmed := make(chan struct{})
		confirmVersion := func() { <-confirmed }
		backlog.beginState(&cluster.State{}, confirmVersion)()
		time.Sleep(time.Second)
		if !backlog.waitForEnd() {
			t.Error("a state that was applied at once caused a backlog")
		}
		endState := backlog.beginState(&cluster.State{}, confirmVersion)
		time.Sleep(2 * backlogThreshold)
		if backlog.waitForEnd() {
			t.Error("the backlog ended while its state was being applied")
		}
		endState()
		backlog.beginState(&cluster.State{}, confirmVersion)()
		if backlog.waitForEnd() {
			t.Error("the backlog ended before the queued states were confirmed")
		}
		time.AfterFunc(backlogWaitTimeout/2, func() { close(confirmed) })
		if !backlog.waitForEnd() {
			t.Error("the backlog outlasted its confirmation")
		}
	})
}
