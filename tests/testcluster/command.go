package testcluster

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

// RunCommand runs syncset with arguments, and returns its standard output. The error of a failed command
// includes its standard error.
func RunCommand(t testing.TB, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*WaitTimeout)
	defer cancel()
	var stderr strings.Builder
	command := exec.CommandContext(ctx, GetExecutable(t), arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("syncset %s: %w: %s", strings.Join(arguments, " "), err, &stderr)
	}
	return string(output), err
}
