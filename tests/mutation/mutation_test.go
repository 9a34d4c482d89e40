// Package mutation shows that the simulator's checks can fail. Each test replaces one rule of the
// protocol through `go test -overlay`, so the production source and binary contain no switch.
package mutation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

const (
	enablingVariable = "SYNCSET_MUTATION_TESTS"
	// maxSeedCount bounds the search. It ends at the first safety violation.
	maxSeedCount = 60_000
)

// safetyViolationPattern does not match a build failure, a panic, a liveness failure or a scenario's
// changed output.
var safetyViolationPattern = regexp.MustCompile(`.*P[1-9] violated.*`)

// patch replaces the only occurrence of original in a file below internal/core.
type patch struct {
	path, original, replacement string
}

type mutation struct {
	name string
	// scenario, if set, is the file in tests/simulation/testdata that detects the mutation. It is needed
	// for a schedule that random seeds reach too rarely.
	scenario string
	// testName, if set, is the test in tests/simulation that detects the mutation.
	testName string
	// seedStep, if set, limits the search to the seeds that have a feature.
	seedStep int
	patches  []patch
}

// writeOverlay returns the path of an overlay file that applies patches.
func writeOverlay(t *testing.T, patches []patch) string {
	t.Helper()
	directory, replacements := t.TempDir(), map[string]string{}
	for i, p := range patches {
		originalPath, err := filepath.Abs(filepath.Join("../../internal/core", p.path))
		if err != nil {
			t.Fatal(err)
		}
		inputPath, isPatched := replacements[originalPath]
		if !isPatched {
			inputPath = originalPath
		}
		source, err := os.ReadFile(inputPath)
		if err != nil {
			t.Fatal(err)
		}
		if count := strings.Count(string(source), p.original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1; adapt the patch in mutations_test.go", p.path, count, p.original)
		}
		patched := strings.Replace(string(source), p.original, p.replacement, 1)
		replacements[originalPath] = writeFile(t, directory, strconv.Itoa(i)+".go", []byte(patched))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	return writeFile(t, directory, "overlay.json", encoded)
}

func writeFile(t *testing.T, directory, name string, contents []byte) string {
	t.Helper()
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path, contents, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestMutationsAreDetected(t *testing.T) {
	if os.Getenv(enablingVariable) == "" {
		t.Skipf("set %s=1 to build and simulate each mutation", enablingVariable)
	}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			selection := "^TestSeeds$"
			if m.scenario != "" {
				selection = "^TestScenarios$/^" + m.scenario + "$"
			} else if m.testName != "" {
				selection = "^" + m.testName + "$"
			}
			output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", writeOverlay(t, m.patches),
				"../simulation", "-run", selection, "-seed-count", strconv.Itoa(maxSeedCount), "-failure-pattern", safetyViolationPattern.String(), "-ignore-output",
				"-seed-step", strconv.Itoa(max(1, m.seedStep)),
			).CombinedOutput()
			violation := safetyViolationPattern.Find(output)
			if err == nil || violation == nil {
				t.Fatalf("%s reports no safety violation (exit: %v):\n%s", selection, err, output)
			}
			t.Logf("%s", violation)
		})
	}
}
