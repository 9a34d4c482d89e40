package faults

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/diskfault"
	"syncset/tests/testcluster"
)

func TestStorageWaitsForADescriptor(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{ControllerCount: 1, NodeFlags: []string{"--log-segment-size=64KiB"}})
	f.startWorkload()
	node, other := f.GetNodes()[0], f.GetNodes()[1]
	writeCount := 0
	testcluster.WaitUntil(t, func(context.Context) error {
		f.RequireNoError(node.TakeExitError())
		// A descriptor that the node closes would be free, so each attempt applies the limit anew.
		undo, err := diskfault.LimitDescriptors(node.GetPID(), 0)
		f.RequireNoError(err)
		writeCount++
		path := getDocumentPath(0, fmt.Sprint("large-", writeCount), time.Second)
		_, err = f.RequireClient(other).Send(t.Context(), http.MethodPut, path, fmt.Appendf(nil, `{"padding":%q}`, strings.Repeat("x", 256<<10)))
		f.RequireNoError(err)
		f.RequireNoError(undo())
		if !strings.Contains(node.ReadLogTail(), "waits for a free file descriptor") {
			return fmt.Errorf("%s has not waited for a descriptor", node.Name)
		}
		return nil
	})
	f.requirePromises()
}
