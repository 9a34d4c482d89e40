package transfer

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/testutil"
	"syncset/tests/testcluster"
)

func (f standbyFixture) getRecoveryArguments(flags ...string) []string {
	return f.getReplicateArguments(append(flags, "--recover-tail", "--conflict-file", filepath.Join(f.t.TempDir(), "conflicts.jsonl"))...)
}

func (f standbyFixture) requireTargetValue(path, query, expected string) {
	f.t.Helper()
	if value := f.getTargetValue(path, query); value != expected {
		f.t.Errorf("%s at the target has %s=%s, expected %s", path, query, value, expected)
	}
}

func TestTailKeepsAnUpdateThatChangedNothing(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	const update = `{"doc":{"is_held":true},"doc_as_upsert":true}`
	for _, id := range []string{"changed", "deleted"} {
		f.source.RequireStatus(http.StatusCreated, http.MethodPost, "/scans/_update/"+id, update)
	}
	f.replicateUntilEqual()
	writeIDs(f.source, "changed -deleted")
	f.requireOutput("is promoted", f.getPromoteArguments())
	for _, id := range []string{"changed", "deleted"} {
		first := gjson.ParseBytes(f.target.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_update/"+id, update))
		second := gjson.ParseBytes(f.target.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_update/"+id, update))
		if first.Get("[result,_version]").Raw != `["noop",1]` || second.Raw != first.Raw {
			t.Errorf("the updates of %s return %s and %s, expected the same noop with _version=1", id, first, second)
		}
	}
	f.requireOutput("0 applied, 0 already present, 2 conflicts", f.getRecoveryArguments())
	f.requireTargetValue("/scans/_search", "hits.hits.#._source.is_held", "[true,true]")
}

func TestTailIncludesTheUnsentChangesOfTheDefinition(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":2,"retention":"30d"`)
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_alias/removed", "")
	f.replicateUntilEqual()
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"retention":"180d","refresh_interval":"2s"}`)
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_mapping", `{"properties":{"depot":{"type":"keyword"}}}`)
	f.source.RequireStatus(http.StatusOK, http.MethodPost, "/_aliases", `{"actions":[{"remove":{"index":"scans","alias":"removed"}},{"add":{"index":"scans","alias":"added"}}]}`)
	f.requireOutput("is promoted", f.getPromoteArguments())
	f.target.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"refresh_interval":"3s","deletion_protection":true}`)

	f.requireOutput("Not merged: [alias removed] is absent at the old site", f.getRecoveryArguments("--shards=0"))
	const query = "scans.[settings.index.retention,settings.index.refresh_interval,settings.index.deletion_protection,mappings.properties.depot.type,aliases.@keys]"
	f.requireTargetValue("/scans", query, `["180d","3s","true","keyword",["added","removed"]]`)

	f.target.RequireStatus(http.StatusOK, http.MethodDelete, "/scans/_alias/added", "")
	f.requireOutput("Not merged: [index.refresh_interval] is 2s at the old site, and stays 3s", f.getRecoveryArguments())
	f.requireTargetValue("/scans", "scans.aliases.@keys", `["removed"]`)
}

func TestStandbyRefusesChangesThatItWouldRevert(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1,"retention":"30d","deletion_protection":true`)
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_alias/current", "")
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_mapping", `{"properties":{"parcel":{"type":"keyword"}}}`)
	f.replicateUntilEqual()
	changes := [][3]string{
		{http.MethodPut, "/scans/_mapping", `{"properties":{"depot":{"type":"keyword"}}}`},
		{http.MethodPut, "/scans/_settings", `{"retention":"90d"}`},
		{http.MethodPut, "/scans/_settings", `{"indexed_fields":["parcel"]}`},
		{http.MethodPut, "/scans/_alias/other", ""},
		{http.MethodDelete, "/scans/_alias/current", ""},
	}
	for _, change := range changes {
		if response := string(f.target.RequireStatus(http.StatusBadRequest, change[0], change[1], change[2])); !strings.Contains(response, "is a standby") {
			t.Errorf("%v has the response %s, expected the standby's refusal", change, response)
		}
	}
	f.target.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"retention":"30d","number_of_replicas":0,"blocks.write":true,"deletion_protection":false}`)
	f.target.RequireStatus(http.StatusServiceUnavailable, http.MethodPut, "/scans/_doc/retried", "{}") // A client would not retry the block's 403.
	f.requireOutput("is promoted", f.getPromoteArguments())
	for _, change := range changes {
		f.target.RequireStatus(http.StatusOK, change[0], change[1], change[2])
	}
}

func TestOneReplicatorMovesAnAliasAmongAllStandbys(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	f.source.RequireIndex("next", 1, 0)
	f.source.RequireStatus(http.StatusOK, http.MethodPost, "/_aliases", `{"actions":[{"add":{"index":"scans","aliases":["current","own"]}}]}`)
	f.replicateUntilEqual()
	startKillable(t, exec.Command(testcluster.GetExecutable(t), f.getReplicateArguments("--index=next")...))
	waitForText(t, "caught_up", func() string { return f.getTargetValue("/_syncset/standby/next", "shards.0.state") })
	moveAlias := func(actions, expected string) {
		f.source.RequireStatus(http.StatusOK, http.MethodPost, "/_aliases", `{"actions":[`+actions+`]}`)
		waitForText(t, expected, func() string {
			names := f.getTargetValue("/_alias/current", "@keys")
			if names != `["scans"]` && names != `["next"]` {
				t.Fatalf("the alias has the indices %s, expected exactly one", names)
			}
			return names
		})
	}
	moveAlias(`{"remove":{"index":"scans","alias":"current"}},{"add":{"index":"next","alias":"current"}}`, `["next"]`)
	moveAlias(`{"remove":{"index":"next","alias":"current"}},{"add":{"index":"scans","alias":"current"}}`, `["scans"]`)
	moveAlias(`{"remove_index":{"index":"scans"}},{"add":{"index":"next","alias":"current"}}`, `["next"]`)
	f.requireTargetValue("/scans/_alias", "scans.aliases.@keys", `["own"]`) // The deletion may be a mistake.
}

func TestUpdateThatChangesNothingKeepsAVersionExternal(t *testing.T) {
	requireHigherVersionAfterNoop(t, "1767795300000")
}

func TestStandbyKeepsASmallVersionExternal(t *testing.T) {
	requireHigherVersionAfterNoop(t, "")
}

func requireHigherVersionAfterNoop(t *testing.T, versionPrefix string) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	f.source.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/state?version_type=external&version="+versionPrefix+"3", `{"state":"sorted"}`)
	f.replicateUntilEqual()
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_doc/state?version_type=external&version="+versionPrefix+"9", `{"state":"delivered"}`)
	f.requireOutput("is promoted", f.getPromoteArguments())
	f.target.RequireStatus(http.StatusOK, http.MethodPost, "/scans/_update/state", `{"doc":{"state":"sorted"}}`)
	recovery := f.getRecoveryArguments()
	f.requireOutput("1 conflicts", recovery)
	f.requireOutput("1 imported", []string{"import", joinURLs(f.target), "--index=scans", "--prefer-higher-version", recovery[len(recovery)-1]})
}

func TestTailAddsAnAliasToAllOfItsIndicesOrToNone(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	f.source.RequireIndex("next", 1, 0)
	f.source.RequireIndex("unreplicated", 1, 0)
	f.replicateUntilEqual()
	stopReplicator := startKillable(t, exec.Command(testcluster.GetExecutable(t), f.getReplicateArguments("--index=next")...))
	waitForText(t, "caught_up", func() string { return f.getTargetValue("/_syncset/standby/next", "shards.0.state") })
	stopReplicator()
	f.requireOutput("is promoted", f.getPromoteArguments())
	f.requireOutput("is promoted", f.getPromoteArguments("--index=next"))
	f.source.RequireStatus(http.StatusOK, http.MethodPost, "/_aliases", `{"actions":[{"add":{"index":"scans","aliases":["current","partial"]}},
		{"add":{"index":"next","alias":"current","is_write_index":true}},{"add":{"index":"unreplicated","alias":"partial"}}]}`)
	f.requireOutput("its index [unreplicated] has no copy", f.getRecoveryArguments())
	f.requireTargetValue("/_alias", "[scans.aliases.@keys,next.aliases.current.is_write_index]", `[["current"],true]`)
}

func TestTailStaysPendingIfDocumentsHaveExpiredBeforeItRaisesTheRetention(t *testing.T) {
	testutil.SkipUnlessLong(t)
	f := startStandbyFixture(t, `"number_of_shards":1`)
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"retention":"10s"}`)
	f.replicateUntilEqual()
	f.source.RequireStatus(http.StatusOK, http.MethodPut, "/scans/_settings", `{"retention":"30d"}`)
	f.requireOutput("is promoted", f.getPromoteArguments())
	writeIDs(f.target, "expiring")
	waitForText(t, "0", func() string { return f.getTargetValue("/scans/_count", "count") })
	for range 2 {
		requireCommandError(t, "has raised the retention", f.getRecoveryArguments()...)
	}
	f.requireTargetValue("/_syncset/standby/scans", "tail", "pending")
}

func TestTailOfASecondIndexDoesNotRestoreARemovedAlias(t *testing.T) {
	f := startStandbyFixture(t, `"number_of_shards":1`)
	f.source.RequireIndex("next", 1, 0)
	f.replicateUntilEqual()
	stopReplicator := startKillable(t, exec.Command(testcluster.GetExecutable(t), f.getReplicateArguments("--index=next")...))
	waitForText(t, "caught_up", func() string { return f.getTargetValue("/_syncset/standby/next", "shards.0.state") })
	stopReplicator()
	f.requireOutput("is promoted", f.getPromoteArguments())
	f.requireOutput("is promoted", f.getPromoteArguments("--index=next"))
	f.source.RequireStatus(http.StatusOK, http.MethodPost, "/_aliases", `{"actions":[{"add":{"indices":["scans","next"],"aliases":["kept","removed"]}},{"add":{"index":"next","alias":"own"}}]}`)
	f.requireOutput("0 conflicts", f.getRecoveryArguments())
	f.target.RequireStatus(http.StatusOK, http.MethodPost, "/_aliases", `{"actions":[{"remove":{"indices":["scans","next"],"alias":"removed"}}]}`)
	f.requireOutput("0 conflicts", f.getRecoveryArguments("--index=next"))
	f.requireTargetValue("/_alias", "[scans.aliases.@keys,next.aliases.@keys]", `[["kept"],["kept","own"]]`)
}
