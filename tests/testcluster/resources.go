package testcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"syncset/internal/core/detector"
	"syncset/internal/core/jitter"
	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
)

const (
	processesPerPermit = 8
	// permitTimeout ends a deadlock in which the holders of all permits wait for parallel subtests that
	// go test does not start, because the tests that wait for a permit count toward -parallel.
	permitTimeout = time.Minute
)

// A test cluster mostly waits for timeouts, and uses about half a core. See journal/test-suite-duration.md.
var permitCount = max(4, runtime.NumCPU()*3/2)

// permitHolders has the names of this process's tests that have called AcquireCapacity.
var permitHolders sync.Map

// Every node that a test starts, directly or not, inherits a low disk reserve. With the default, the
// nodes would refuse writes on a host whose disk is nearly full.
func init() {
	if err := os.Setenv("SYNCSET_DISK_RESERVE", "8MiB"); err != nil {
		panic(err)
	}
}

// AcquireCapacity waits until the machine has capacity for processCount more servers, and holds it
// until the test ends. The limit covers all test packages of this checkout. A test or its parent is
// admitted only once, so it can start several clusters. Call it after t.Parallel.
func AcquireCapacity(t testing.TB, processCount int) {
	t.Helper()
	elements := strings.Split(t.Name(), "/")
	for index := range elements {
		if _, isHolder := permitHolders.Load(strings.Join(elements[:index+1], "/")); isHolder {
			return
		}
	}
	directory, err := getSharedDirectory()
	testutil.RequireNoError(t, err)
	// Only the holder of the queue lock collects permits, so that small clusters cannot starve a large one.
	queue := flock.New(filepath.Join(directory, "queue.lock"))
	testutil.RequireNoError(t, queue.Lock())
	defer queue.Close()
	permitHolders.Store(t.Name(), nil)
	t.Cleanup(func() { permitHolders.Delete(t.Name()) })
	missingCount := min(permitCount, (processCount+processesPerPermit-1)/processesPerPermit)
	for deadline := time.Now().Add(permitTimeout); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		for index := range permitCount {
			permit := flock.New(filepath.Join(directory, fmt.Sprintf("permit%d.lock", index)))
			isLocked, err := permit.TryLock()
			testutil.RequireNoError(t, err)
			if !isLocked {
				continue
			}
			t.Cleanup(func() { _ = permit.Close() }) // The lock also ends with the process.
			if missingCount--; missingCount <= 0 {
				return
			}
		}
	}
}

// MonitorCPUShortage returns a function that reports whether this process has been short of CPU time since the call, by the
// nodes' own measure. The leader declares no node slow during such a shortage, so a test cannot require a verdict then.
func MonitorCPUShortage(t testing.TB) (hasOccurred func() bool) {
	var isShortOfCPU atomic.Bool
	go func() {
		var delay jitter.SchedulingDelay
		startTime, ticks := time.Now(), time.Tick(detector.HeartbeatInterval)
		for t.Context().Err() == nil && !isShortOfCPU.Load() {
			lateness := time.Since(<-ticks)
			delay.AddSample(time.Since(startTime), lateness)
			isShortOfCPU.Store(delay.IsShortOfCPU(time.Since(startTime)))
		}
	}()
	return isShortOfCPU.Load
}

// reserveHost returns a loopback address of the caller's own, on a system that has more than one.
func reserveHost() string {
	if address, err := devcluster.ReserveSubnet(); err == nil {
		return address.String()
	}
	return devcluster.DefaultHost
}

// PickAddress returns values for Options.Host and Options.Port that no concurrent cluster uses, for
// a test that needs them before Start or restarts its cluster.
func PickAddress() (host string, port int) {
	options := devcluster.Options{Host: reserveHost()}
	if err := options.ReservePorts(); err != nil {
		panic(err)
	}
	return options.Host, options.Port
}

// ReserveDefaultHostPorts returns a value for the flag --port of `syncset dev`, which listens on 127.0.0.1.
func ReserveDefaultHostPorts(t testing.TB, nodeCount int) int {
	t.Helper()
	return Prepare(t, devcluster.Options{Host: devcluster.DefaultHost, NodeCount: nodeCount, ControllerCount: 5}).Port
}
