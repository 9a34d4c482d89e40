package transfer

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/transfer"
	"syncset/tests/testcluster"
)

func TestExportEndsWithTheMarkerAfterAHangup(t *testing.T) {
	requests := make(chan struct{}, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		requests <- struct{}{}
		<-request.Context().Done()
	}))
	t.Cleanup(server.Close)
	var output strings.Builder
	// env undoes the effect of a nohup around the tests.
	command := exec.CommandContext(t.Context(), "env", "--default-signal=HUP", testcluster.GetExecutable(t), "export", "--index=scans", "--url", server.URL)
	command.Stdout = &output
	testutil.RequireNoError(t, command.Start())
	<-requests
	testutil.RequireNoError(t, command.Process.Signal(syscall.SIGHUP))
	if err := command.Wait(); err == nil || output.String() != "INCOMPLETE EXPORT\n" {
		t.Errorf("error is %v and output is %q, expected both to show the failure", err, output.String())
	}
}

func TestOutputToADescriptorKeepsItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "all.jsonl")
	file, err := os.Create(path)
	testutil.RequireNoError(t, err)
	defer file.Close()
	for _, line := range []string{"first\n", "second\n"} {
		testutil.RequireNoError(t, transfer.WriteFile(fmt.Sprint("/dev/fd/", file.Fd()), func(output io.Writer) error {
			_, err := io.WriteString(output, line)
			return err
		}))
	}
	if content, err := os.ReadFile(path); err != nil || string(content) != "first\nsecond\n" {
		t.Errorf("content is %q and error is %v, expected both lines", content, err)
	}
}

func TestStandardErrorDoesNotOverwriteOutputToTheSameFile(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(server.Close)
	file, err := os.Create(filepath.Join(t.TempDir(), "all.jsonl"))
	testutil.RequireNoError(t, err)
	defer file.Close()
	command := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), "export", "--index=scans", "--url", server.URL, "--output", "/dev/stdout")
	command.Stdout, command.Stderr = file, file
	commandError := command.Run()
	if content, err := os.ReadFile(file.Name()); commandError == nil || err != nil || !strings.HasPrefix(string(content), "INCOMPLETE EXPORT\nsyncset: ") {
		t.Errorf("content is %q and errors are %v and %v, expected the marker before the command's error", content, commandError, err)
	}
}
