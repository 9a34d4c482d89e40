package httpapi_test

import (
	"testing"
	"time"
)

func TestRetentionSetting(t *testing.T) {
	client, backend := startServer(t)
	requireRetention := func(expected time.Duration, text string) {
		t.Helper()
		if actual := backend.GetState().Indices["scans"].GetRetention(); actual != expected {
			t.Errorf("retention is %v, expected %v", actual, expected)
		}
		requireField(t, client.RequireStatus(200, "GET /scans/_settings", ""), "scans.settings.index.retention", text)
	}
	client.RequireStatus(200, "PUT /_index_template/scans", `{"index_patterns": ["scans"], "template": {"settings": {"retention": "90d"}}}`)
	client.RequireStatus(201, "PUT /scans/_doc/1", "{}")
	client.RequireStatus(200, "PUT /scans/_settings", `{"number_of_replicas": 1}`)
	for _, value := range []string{`"9s"`, `"0s"`, `0`, `-1`, `90`, `"1.5d"`, `"3M"`, `"90 d"`, `"36501d"`, `"99999999999999d"`} {
		client.RequireStatus(400, "PUT /scans/_settings", `{"index.retention": `+value+`}`)
	}
	requireRetention(90*24*time.Hour, "90d")
	client.RequireStatus(200, "PUT /scans/_settings", `{"index": {"retention": "10s"}}`)
	requireRetention(10*time.Second, "10s")
	client.RequireStatus(200, "PUT /scans/_settings", `{"index.retention": null}`)
	requireRetention(0, "")
}
