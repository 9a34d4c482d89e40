package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"syncset/internal/testutil"
)

func TestExportFromOpenSearchSendsOnlyExplicitCredentials(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		username, password, _ := request.BasicAuth()
		http.Error(writer, "received "+username+":"+password+".", http.StatusBadRequest)
	}))
	defer server.Close()
	configPath := t.TempDir() + "/export.yaml"
	testutil.RequireNoError(t, os.WriteFile(configPath, []byte("from-opensearch: true\nuser: configured\n"), 0o600))
	for flags, expected := range map[string]string{
		"":                                 "received admin:cluster-password.",
		"--config=" + configPath:           "received configured:.",
		"--from-opensearch":                "received :.",
		"--from-opensearch --user=elastic": "received elastic:.",
		"--from-opensearch --user=elastic --password=other": "received elastic:other.",
	} {
		t.Setenv("SYNCSET_USER", "admin")
		t.Setenv("SYNCSET_PASSWORD", "cluster-password")
		root := newRootCommand()
		root.SetArgs(append([]string{"export", "--index=scans", "--output", t.TempDir() + "/scans.jsonl", "--url", server.URL}, strings.Fields(flags)...))
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("export %s: error is %v, expected %q", flags, err, expected)
		}
	}
}
