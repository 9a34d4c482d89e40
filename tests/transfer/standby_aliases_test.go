package transfer

import (
	"net/http"
	"testing"
)

// After a promotion, a write to a missing alias would create an index without the standby's documents and settings.
func TestConflictingAliasDoesNotDelayTheOthersOfAStandby(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	f.target.RequireIndex("own", 1, 0)
	f.target.RequireStatus(http.StatusOK, http.MethodPut, "/own/_alias/taken", "")
	f.source.RequireStatus(http.StatusOK, http.MethodPost, "/_aliases", `{"actions":[{"add":{"index":"scans","aliases":["own","taken","tracking"]}}]}`)
	f.startReplicator()
	readAliases := func() string { return f.getTargetValue("/scans/_alias", "scans.aliases.@keys") }
	waitForText(t, `["tracking"]`, readAliases)
	f.target.RequireStatus(http.StatusOK, http.MethodDelete, "/own", "")
	waitForText(t, `["own","taken","tracking"]`, readAliases)
}
