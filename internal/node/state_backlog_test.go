package node

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/core/cluster"
)

func TestBacklogLastsFromASlowStateUntilItsConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var backlog stateBacklog
		confirmed := make(chan struct{})
		confirmVersion := func() bool { <-confirmed; return true }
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

// A node with a slow disk is always in a backlog while states keep arriving, and yet only a few states behind.
func TestOverlappingBacklogsAdmitRequestsOnlyAfterAConfirmation(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const stateDuration = 3 * backlogThreshold / 2
			var backlog stateBacklog
			var applier sync.WaitGroup
			applier.Go(func() {
				for range 2 * backlogWaitTimeout / stateDuration {
					endState := backlog.beginState(&cluster.State{}, func() bool {
						time.Sleep(stateDuration) // The response follows the next state.
						return isConfirmed
					})
					time.Sleep(stateDuration)
					endState()
				}
				time.Sleep(2 * stateDuration)
			})
			time.Sleep(3 * stateDuration)
			if isAdmitted := backlog.waitForEnd(); isAdmitted != isConfirmed {
				t.Errorf("isAdmitted=%t with isConfirmed=%t", isAdmitted, isConfirmed)
			}
			applier.Wait()
		})
	}
}
