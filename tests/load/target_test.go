package load

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"syncset/tests/testcluster"
)

func TestBenchTargetsExistingClusterOnlyThroughFlag(t *testing.T) {
	t.Parallel()
	testcluster.AcquireCapacity(t, 11)
	var lastCredentials atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name, password, _ := request.BasicAuth()
		lastCredentials.Store(name + ":" + password)
		writer.WriteHeader(http.StatusForbidden)
	}))
	defer server.Close()
	runBench := func(variable, arguments string) ([]byte, error) {
		command := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), strings.Fields("bench --warm-up=0s --requests=10 --connections=2 "+arguments)...)
		command.Env = append(os.Environ(), variable, "SYNCSET_USER=scanner", "SYNCSET_PASSWORD=secret")
		return command.CombinedOutput()
	}
	configPath, dataDirectory := filepath.Join(t.TempDir(), "client.yaml"), t.TempDir()
	requireNoError(t, os.WriteFile(configPath, []byte("url: "+server.URL), 0o600))
	for _, variable := range []string{"SYNCSET_URL=" + server.URL, "SYNCSET_CONFIG=" + configPath, "SYNCSET_DATA_DIR=" + dataDirectory} {
		if output, err := runBench(variable, ""); err != nil || lastCredentials.Load() != nil {
			t.Fatalf("with %s, err=%v and the server received %v, expected a run on a local cluster:\n%s", variable, err, lastCredentials.Load(), output)
		}
	}
	if entries, err := os.ReadDir(dataDirectory); err != nil || len(entries) > 0 {
		t.Errorf("SYNCSET_DATA_DIR has the entries %v (err=%v), expected none", entries, err)
	}
	if output, err := runBench("SYNCSET_CONFIG="+configPath, "--url="+server.URL); err == nil || lastCredentials.Load() != "scanner:secret" {
		t.Errorf("with --url, err=%v and the server received %v, expected a refusal of scanner:secret:\n%s", err, lastCredentials.Load(), output)
	}
}
