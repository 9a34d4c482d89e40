package operations

import (
	"context"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestSixControllersSurviveAZoneLossAndARollingRestart(t *testing.T) {
	testutil.SkipUnlessLong(t)
	t.Parallel()
	f := &fixture{t: t, Cluster: testcluster.Start(t, devcluster.Options{NodeCount: 6, ControllerCount: 6, Configure: devcluster.AddControllerRack})}
	f.waitForReport("6 of 6 healthy", "No problems")
	if report, err := f.runOnNode("status"); err != nil || strings.Contains(report, "Warning") {
		t.Fatalf("status has err=%v, expected no warning in:\n%s", err, report)
	}
	load := f.StartLoad(200)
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
	for _, process := range survivors {
		process.Kill()
		f.RequireNoError(process.Start())
		waitForSurvivors(process.Name)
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
