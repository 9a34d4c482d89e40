package operations

import (
	"context"
	"flag"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

var (
	zoneOutageDuration = flag.Duration("zone-outage", 0, "time for which TestSixControllersSurviveAZoneLossAndARollingRestart keeps the zone down before the restarts")
	restartDowntime    = flag.Duration("restart-downtime", 0, "time for which that test keeps each restarting process down")
)

// requireNoNewCopies fails the test if, within duration, a copy in any state appears on a node that had none of its shard.
func (f *fixture) requireNoNewCopies(duration time.Duration, original []devcluster.ShardLayout) {
	f.t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		copies, err := f.RequireClient().ListShards(f.t.Context())
		f.RequireNoError(err)
		for _, shardCopy := range copies {
			if node, err := f.FindProcess(shardCopy.Node); err == nil && !original[shardCopy.Shard].HasCopyOn([]*devcluster.Process{node}) {
				f.t.Fatalf("shard %d has the new copy %+v, expected none while the zone is down", shardCopy.Shard, shardCopy)
			}
		}
	}
}

// Its full length is -zone-outage 10m -restart-downtime 3s -timeout 20m.
func TestSixControllersSurviveAZoneLossAndARollingRestart(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	f := &fixture{t: t, Cluster: testcluster.Start(t, devcluster.Options{NodeCount: 6, ControllerCount: 6, Configure: devcluster.AddControllerRack})}
	f.waitForReport("6 of 6 healthy", "No problems")
	if report, err := f.runOnNode("status"); err != nil || strings.Contains(report, "Warning") {
		t.Fatalf("status has err=%v, expected no warning in:\n%s", err, report)
	}
	load := f.StartLoad(200)
	original, err := f.ListShardLayouts(t.Context(), testcluster.LoadIndexName)
	f.RequireNoError(err)
	lostRack := f.RequireLeader().Rack
	isLost := func(process *devcluster.Process) bool { return process.Rack == lostRack }
	survivors := slices.DeleteFunc(f.GetProcesses(), isLost)
	lost := slices.DeleteFunc(f.GetProcesses(), func(process *devcluster.Process) bool { return !isLost(process) })
	devcluster.KillAll(lost...)
	waitForSurvivors := func(templateName string) {
		// A change needs a leader, and the report needs every surviving process.
		testcluster.WaitUntil(t, func(ctx context.Context) error {
			return f.RequireClient().SendJSON(ctx, http.MethodPut, "/_index_template/"+templateName, map[string]any{"index_patterns": []string{templateName}}, nil)
		})
		f.waitForReport("4 of 6 healthy", "4 of 6 up", "Reads and writes work")
		load.RequireProgress()
	}
	waitForSurvivors("first")
	f.requireNoNewCopies(*zoneOutageDuration, original)
	survivingNodes := f.GetActiveNodes()
	for _, process := range survivors {
		process.Kill()
		time.Sleep(*restartDowntime)
		f.RequireNoError(process.Start())
		waitForSurvivors(process.Name)
		f.waitForPlacement(survivingNodes, 2*len(original), func(int, int) bool { return true })
	}
	f.RequireNoError(devcluster.StartAll(lost...))
	f.waitForReport("6 of 6 healthy", "No problems")
	load.RequireCorrectResult()
	for _, process := range survivors {
		f.RequireStatus(http.StatusOK, http.MethodGet, "/_index_template/"+process.Name, "")
	}
}

func TestStatusAndInitWarnOfFiveControllersInThreeZones(t *testing.T) {
	f := startFixture(t, devcluster.Options{ControllerCount: 5, Configure: devcluster.AddControllerRack}, 1, 2)
	const warning = "If rack rack0 or rack1 is lost and another controller then restarts"
	f.waitForReport("No problems", warning, "Run six controllers")
	var addresses []string
	for _, controller := range f.GetControllers() {
		addresses = append(addresses, controller.ListenAddress)
	}
	output, err := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), "init", "--controllers", strings.Join(addresses, ",")).CombinedOutput()
	if err != nil || !strings.Contains(string(output), warning) {
		t.Errorf("init has output=%q and err=%v, expected %q", output, err, warning)
	}
	devcluster.KillAll(f.GetControllers()[0], f.GetControllers()[3])
	f.waitForReport("Only 3 of 5 controllers work. If one of them restarts")
}
