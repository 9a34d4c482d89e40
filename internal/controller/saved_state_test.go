package controller

import (
	"math"
	"sync/atomic"
	"testing"

	"syncset/internal/controller/client"
	"syncset/internal/core/protocol"
)

func TestDirectChangeWaitsUntilANodeHasSavedIt(t *testing.T) {
	g := startGroup(t, 1)
	var savedVersion atomic.Uint64
	savedVersion.Store(1)
	options := g.buildNodeOptions()
	options.GetHealth = func() *protocol.NodeHealth { return &protocol.NodeHealth{SavedStateVersion: savedVersion.Load()} }
	startNode(t, options).waitForRegistration()
	// The leader does not wait while the node has no session.
	waitUntil(t, "an unsaved change is not acknowledged", func() bool {
		_, err := client.ExecuteAdminOnce(newTimeoutContext(t, stateSaveTimeout), newEndpoint(t), g.listAddresses(), buildSettingRequest("key", "value"))
		return err != nil
	})
	savedVersion.Store(math.MaxUint64)
	_, err := client.ExecuteAdminOnce(newTimeoutContext(t, testTimeout), newEndpoint(t), g.listAddresses(), buildSettingRequest("key", "value"))
	requireNoError(t, err)
}
