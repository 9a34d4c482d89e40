package transfer

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// startFailingReplicator returns a function that waits for the replicator's error.
func (f standbyFixture) startFailingReplicator() (requireError func(expected string)) {
	result := make(chan error, 1)
	go func() {
		_, err := testcluster.RunCommand(f.t, f.getReplicateArguments()...)
		result <- err
	}()
	return func(expected string) {
		f.t.Helper()
		if err := <-result; err == nil || !strings.Contains(err.Error(), expected) {
			f.t.Fatalf("the replicator has the error %v, expected %q", err, expected)
		}
	}
}

func TestReplicatorRefusesASourceThatIsOrBecomesAStandby(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	requireError := f.startFailingReplicator()
	waitForText(t, "caught_up", func() string { return f.getTargetValue("/_syncset/standby/scans", "shards.0.state") })
	third := testcluster.Start(t, devcluster.Options{NodeCount: 1, ControllerCount: 1})
	requireCommandError(t, "at --from is a standby", standbyFixture{t, f.target, third}.getReplicateArguments()...)
	third.RequireStatus(http.StatusNotFound, http.MethodGet, "/scans", "")

	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"standby":true}`)
	fenceTime := time.Now()
	requireError("at --from is a standby")
	requireCommandError(t, "at --from is a standby", f.getReplicateArguments()...)
	f.requireOutput("have every write", f.getRecoveryArguments())
	minLagMs := time.Since(fenceTime).Milliseconds()
	if lagMs := gjson.Parse(f.getTargetValue("/_syncset/standby/scans", "lag_ms")).Int(); lagMs < minLagMs {
		t.Errorf("lag_ms=%d, expected at least the %d ms since the source became a standby", lagMs, minLagMs)
	}
}

func TestMoveCopiesABacklogAndCanBeCanceled(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":30`)
	f.replicateUntilEqual()
	writeScans(f.source, "scans", 0, 3000)
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"standby":true}`)
	f.requireOutput("have every write", f.getRecoveryArguments())
	f.requireTargetValue("/scans/_count", "count", gjson.GetBytes(f.source.RequireStatus(http.StatusOK, http.MethodGet, "/scans/_count", ""), "count").Raw)

	f.requireOutput("tail is closed", standbyFixture{t, f.target, f.source}.getPromoteArguments("--allow-incomplete", "--abandon-tail"))
	writeIDs(f.source, "later")
	f.replicateUntilEqual()
}

func TestReplicatorAdvisesSavingTheStandbyOfARecreatedSource(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	writeIDs(f.source, "a")
	f.replicateUntilEqual()
	f.source.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
	f.source.RequireIndex("scans", 1, 0)
	requireCommandError(t, "may have the only copy of some documents, so run `syncset promote-standby`", f.getReplicateArguments()...)
}
