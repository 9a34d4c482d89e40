package devcluster

import (
	"os"
	"slices"
	"strings"
	"testing"

	"syncset/internal/testutil"
)

func TestDefaultMemoryBudgetOverridesNoSetting(t *testing.T) {
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, os.WriteFile("budget.yaml", []byte("memory-budget: 2GiB\n"), 0o600))
	testutil.RequireNoError(t, os.WriteFile("other.yaml", []byte("log-format: json\n"), 0o600))
	for _, test := range []struct {
		nodeFlags, variable string
		expectsDefault      bool
	}{
		{"", "", true},
		{"--config=other.yaml", "", true},
		{"--config=budget.yaml", "", false},
		{"--insecure --config budget.yaml --log-level debug", "", false},
		{"", "2GiB", false},
	} {
		t.Setenv("SYNCSET_MEMORY_BUDGET", test.variable)
		cluster := &Cluster{options: Options{NodeFlags: strings.Fields(test.nodeFlags)}}
		arguments := cluster.buildMemberArguments(&Process{Spec: Spec{Role: RoleNode}})
		if hasDefault := slices.Contains(arguments, "--memory-budget"); hasDefault != test.expectsDefault {
			t.Errorf("%+v: the node's arguments are %v", test, arguments)
		}
	}
}
