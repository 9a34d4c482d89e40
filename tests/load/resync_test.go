package load

import (
	"net/http"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestPromotedPrimaryReportsItsResyncTime(t *testing.T) {
	c := testcluster.Start(t, devcluster.Options{ControllerCount: 1})
	c.RequireIndex(indexName, 1, 2)
	primary, _ := c.RequireCopies(indexName, 0)
	primary.Kill()
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/"+indexName+"/_doc/1", "{}")
	reports := c.RequireStatus(http.StatusOK, http.MethodGet, "/_syncset/nodes", "")
	if seconds := gjson.GetBytes(reports, "nodes.@values.#.copies.0.resync_seconds").Array(); len(seconds) != 1 || seconds[0].Float() <= 0 {
		t.Fatalf("resync_seconds are %v, expected one positive value in %s", seconds, reports)
	}
}
