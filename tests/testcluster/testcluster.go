// Package testcluster starts clusters of real syncset processes for Go tests.
package testcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/timeutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
)

// WaitTimeout bounds each wait. It allows for a heavily loaded machine.
const WaitTimeout = 90 * time.Second

// Cluster is a devcluster.Cluster whose helper methods fail the test on an error. They must be
// called from the test's goroutine.
type Cluster struct {
	*devcluster.Cluster
	t testing.TB
}

// Prepare completes options for a test that starts the cluster through a tool, such as chaos.Run. The
// defaults are 3 nodes in 3 racks, 3 controllers, a temporary directory and a private address. It calls
// AcquireCapacity.
func Prepare(t testing.TB, options devcluster.Options) devcluster.Options {
	t.Helper()
	options.NodeCount = cmp.Or(options.NodeCount, 3)
	options.RackCount = cmp.Or(options.RackCount, 3)
	options.ControllerCount = cmp.Or(options.ControllerCount, 3)
	options.Executable = cmp.Or(options.Executable, GetExecutable(t))
	options.DiskFaultExecutable = getCheckoutExecutable(t) // Executable may be another release.
	options.DataDirectory = cmp.Or(options.DataDirectory, t.TempDir())
	if options.Port == 0 {
		options.Host = cmp.Or(options.Host, reserveHost())
		testutil.RequireNoError(t, options.ReservePorts())
	}
	AcquireCapacity(t, options.NodeCount+options.ControllerCount)
	return options
}

// Start starts a cluster with the defaults of Prepare. The test's cleanup kills it, fails the test if a
// process exited unexpectedly (see Process.TakeExitError), and prints the end of each log after a
// failure. If $SYNCSET_TEST_LOG_DIR is set, it copies whole logs there.
func Start(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	options = Prepare(t, options)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	cluster, err := devcluster.Start(t.Context(), options)
	if err != nil {
		t.Fatalf("start cluster: %v", err)
	}
	t.Cleanup(func() {
		if err := errors.Join(cluster.Kill(), cluster.TakeExitErrors()); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			reportLogs(t, cluster, filepath.Join(options.DataDirectory, "logs"))
		}
	})
	return &Cluster{Cluster: cluster, t: t}
}

func reportLogs(t testing.TB, cluster *devcluster.Cluster, logDirectory string) {
	if parent := os.Getenv("SYNCSET_TEST_LOG_DIR"); parent != "" {
		destination := filepath.Join(parent, fmt.Sprintf("%s-%d", t.Name(), time.Now().UnixMilli()))
		if err := os.CopyFS(destination, os.DirFS(logDirectory)); err != nil {
			t.Error(err)
		}
		t.Logf("logs copied to %s", destination)
		return
	}
	for _, process := range cluster.GetProcesses() {
		t.Logf("log of %s ends with:\n%s", process.Name, process.ReadLogTail())
	}
}

// RequireNoError fails the test if err is not nil, as in RequireNoError(node.Pause()).
func (c *Cluster) RequireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// WaitUntil calls check until it returns nil, and fails the test with its error after WaitTimeout.
func WaitUntil(t testing.TB, check func(ctx context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), WaitTimeout)
	defer cancel()
	if err := timeutil.RetryUntilSuccess(ctx, 50*time.Millisecond, check); err != nil {
		t.Fatalf("condition not met within %s: %v", WaitTimeout, err)
	}
}

// RequireClient returns a client of the given nodes, or of all active nodes if none is given.
func (c *Cluster) RequireClient(nodes ...*devcluster.Process) *client.Client {
	c.t.Helper()
	nodeClient, err := c.GetClient(nodes...)
	c.RequireNoError(err)
	return nodeClient
}

// RequireStatus sends a request to an active node, checks the status and returns the body.
func (c *Cluster) RequireStatus(expectedStatus int, method, path, body string) []byte {
	c.t.Helper()
	response, err := c.RequireClient().Send(c.t.Context(), method, path, []byte(body))
	c.RequireNoError(err)
	if response.StatusCode != expectedStatus {
		c.t.Fatalf("%s %s: status %d, expected %d: %s", method, path, response.StatusCode, expectedStatus, response.Body)
	}
	return response.Body
}

// RequireIndex creates an index and waits for green.
func (c *Cluster) RequireIndex(name string, shardCount, replicaCount int) {
	c.t.Helper()
	c.RequireNoError(c.RequireClient().CreateIndex(c.t.Context(), name, shardCount, replicaCount))
	c.RequireGreen()
}

// RequireGreen waits until every active node reports green.
func (c *Cluster) RequireGreen() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), WaitTimeout)
	defer cancel()
	c.RequireNoError(c.WaitForGreen(ctx))
}

// RequireLeader waits until an active controller leads, and returns it.
func (c *Cluster) RequireLeader() (leader *devcluster.Process) {
	c.t.Helper()
	WaitUntil(c.t, func(ctx context.Context) (err error) {
		if leader, err = c.FindLeader(ctx); err == nil && !leader.IsActive() {
			return fmt.Errorf("leader %s is not active", leader.Name)
		}
		return err
	})
	return leader
}

// RequireCopies waits until a shard's primary is on an active node, and returns that node and those
// of the started replicas.
func (c *Cluster) RequireCopies(index string, shard int) (primary *devcluster.Process, replicas []*devcluster.Process) {
	c.t.Helper()
	WaitUntil(c.t, func(ctx context.Context) (err error) {
		if primary, replicas, err = c.FindCopies(ctx, index, shard); err == nil && !primary.IsActive() {
			return fmt.Errorf("primary %s is not active", primary.Name)
		}
		return err
	})
	return primary, replicas
}

// RequireAllCopies is RequireCopies, but also waits until every copy of the shard is started. On a busy machine, a
// replica can leave the in-sync set for a while without an injected fault.
func (c *Cluster) RequireAllCopies(index string, shard int) (primary *devcluster.Process, replicas []*devcluster.Process) {
	c.t.Helper()
	WaitUntil(c.t, func(ctx context.Context) error {
		copies, err := c.RequireClient().ListShards(ctx)
		if err != nil {
			return err
		}
		copies = slices.DeleteFunc(copies, func(row client.ShardCopy) bool { return row.Index != index || row.Shard != shard })
		if primary, replicas = c.RequireCopies(index, shard); 1+len(replicas) != len(copies) {
			return fmt.Errorf("the shard has the copies %+v, expected only started ones", copies)
		}
		return nil
	})
	return primary, replicas
}

// RequireEqualCopies fails the test unless all copies of every shard match.
func (c *Cluster) RequireEqualCopies() {
	c.t.Helper()
	_, err := c.RequireClient().VerifyCopies(c.t.Context())
	c.RequireNoError(err)
}
