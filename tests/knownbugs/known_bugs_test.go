// Package knownbugs has the tests that are expected to fail: one script per open bug, as testdata/AREA/NAME/repro.py.
// A script exits with 1 if its bug shows, with 0 if it does not, and with 2 if it could not set up its case.
package knownbugs

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/tests/testcluster"
)

const (
	enablingVariable = "SYNCSET_KNOWN_BUG_TESTS"
	bugExitCode      = 1
	maxLoggedSize    = 600
)

var isStrict = flag.Bool("strict", false, "fail unless each script shows its bug; many depend on timing, so CI does not set it")

var scriptTimeout = flag.Duration("script-timeout", 7*time.Minute, "time after which a script is ended")

func listScripts(t *testing.T) (pathsByBug map[string]string) {
	paths, err := filepath.Glob("testdata/*/*/repro.py")
	testutil.RequireNoError(t, err)
	pathsByBug = map[string]string{}
	for _, path := range paths {
		pathsByBug[filepath.Base(filepath.Dir(path))] = path
	}
	return pathsByBug
}

func TestREADMEListsExactlyTheBugsThatHaveAScript(t *testing.T) {
	page, err := os.ReadFile("../../README.md")
	testutil.RequireNoError(t, err)
	var listedBugs []string
	scripts := listScripts(t)
	for _, match := range regexp.MustCompile(`journal/bugs/([a-z0-9-]+)\.md`).FindAllStringSubmatch(string(page), -1) {
		listedBugs = append(listedBugs, match[1])
		if scripts[match[1]] == "" {
			t.Errorf("the known issue %s has no script", match[1])
		}
	}
	for bug := range scripts {
		if !slices.Contains(listedBugs, bug) {
			t.Errorf("README.md does not link to journal/bugs/%s.md", bug)
		}
	}
}

// heavyAreaPattern matches the scripts that need several cores and up to 10 GB of disk each.
var heavyAreaPattern = regexp.MustCompile(`^testdata/(disks|followups|load|search|storage)/`)

func TestExpectedFailures(t *testing.T) { runScripts(t, false) }

func TestHeavyExpectedFailures(t *testing.T) { runScripts(t, true) }

func runScripts(t *testing.T, selectsHeavy bool) {
	if os.Getenv(enablingVariable) == "" || os.Geteuid() != 0 {
		t.Skipf("set %s=1 and run as root, because each script gets its own namespaces", enablingVariable)
	}
	environment := append(os.Environ(), "SYNCSET="+testcluster.GetExecutable(t))
	for bug, path := range listScripts(t) {
		if heavyAreaPattern.MatchString(path) != selectsHeavy {
			continue
		}
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			exitCode, output := runScript(t, path, environment)
			switch {
			case exitCode == bugExitCode:
				t.Logf("failed as expected:\n%s", output)
			case *isStrict:
				t.Errorf("exit code is %d, expected %d:\n%s", exitCode, bugExitCode, output)
			default:
				t.Skipf("the bug did not show in this run, exit code %d:\n%s", exitCode, output)
			}
		})
	}
}

// runScript returns the end of the script's output. The PID namespace ends every process that the script leaves behind.
func runScript(t *testing.T, path string, environment []string) (exitCode int, output []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), *scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc",
		"sh", "-c", `ip link set lo up || exit; echo started; python3 -B "$1"; exit $?`, "sh", path)
	command.Env = environment
	output, err := command.CombinedOutput()
	if !strings.HasPrefix(string(output), "started") {
		t.Fatalf("create the namespaces: %v: %s", err, output)
	}
	return command.ProcessState.ExitCode(), output[max(0, len(output)-maxLoggedSize):]
}
