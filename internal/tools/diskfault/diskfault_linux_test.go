package diskfault

import (
	"bufio"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"syncset/internal/testutil"
)

const directoryVariable = "DISK_FAULT_TEST_DIRECTORY"

// TestMain in a child performs the operation named by each line of its input, and prints the errno.
// A child with arguments is the wrapper.
func TestMain(m *testing.M) {
	directory := os.Getenv(directoryVariable)
	if directory == "" {
		os.Exit(m.Run())
	}
	if len(os.Args) > 1 {
		log.Fatal(ExecuteFiltered(os.Args[1], os.Args[2:]))
	}
	file, _ := os.Create(filepath.Join(directory, "data")) // A nil file fails every operation.
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var err error
		switch lines.Text() {
		case "append":
			_, err = file.WriteString("x")
		case "overwrite":
			_, err = file.WriteAt([]byte("y"), 0)
		case "read":
			_, err = file.ReadAt(make([]byte, 1), 0)
		case "sync":
			err = file.Sync()
		case "remove":
			err = os.Remove(file.Name())
		case "read-elsewhere":
			_, err = os.ReadFile("/proc/self/stat")
		case "check-space":
			var status unix.Statfs_t
			if err = unix.Statfs(directory, &status); err == nil && status.Bavail == 0 && status.Blocks > 0 {
				err = unix.EDQUOT
			}
		}
		errno, _ := errors.AsType[unix.Errno](err)
		fmt.Println(err == nil, int(errno))
	}
}

func TestFaultsReachOnlyTheSelectedOperations(t *testing.T) {
	if err := CheckSupport(); err != nil {
		t.Skip(err)
	}
	directory, err := filepath.EvalSymlinks(t.TempDir())
	testutil.RequireNoError(t, err)
	injector, err := New(directory)
	testutil.RequireNoError(t, err)
	defer injector.Close()
	child := exec.CommandContext(t.Context(), "/proc/self/exe", injector.GetSocketName(), "/proc/self/exe")
	child.Env = append(os.Environ(), directoryVariable+"="+directory)
	input, inputError := child.StdinPipe()
	output, outputError := child.StdoutPipe()
	testutil.RequireNoError(t, errors.Join(inputError, outputError, child.Start()))
	results := bufio.NewScanner(output)
	requireResults := func(operations string, expected unix.Errno) {
		t.Helper()
		for operation := range strings.FieldsSeq(operations) {
			fmt.Fprintln(input, operation)
			if results.Scan(); results.Text() != fmt.Sprint(expected == 0, int(expected)) {
				t.Fatalf("%s gave %q, expected errno %d", operation, results.Text(), expected)
			}
		}
	}
	requireResults("append overwrite read sync", 0)

	injection := injector.Inject(Fault{Effect: ReadError})
	requireResults("read", unix.EIO)
	requireResults("append sync read-elsewhere", 0)
	injection.End()

	injection = injector.Inject(Fault{Effect: Full})
	requireResults("append", unix.ENOSPC)
	requireResults("check-space", unix.EDQUOT)
	requireResults("overwrite read sync", 0)
	injection.End()

	undo, err := LimitDescriptors(child.Process.Pid, 0)
	testutil.RequireNoError(t, err)
	requireResults("read-elsewhere", unix.EMFILE)
	testutil.RequireNoError(t, undo())
	requireResults("append read read-elsewhere", 0)

	injection = injector.Inject(Fault{Effect: Hang, IsTrigger: func(operation Operation) bool { return operation == Operation{ActionRemove, "data"} }})
	requireResults("append sync", 0)
	fmt.Fprintln(input, "remove")
	<-injection.GetStarted()
	_, err = os.Stat(filepath.Join(directory, "data"))
	testutil.RequireNoError(t, err)
	injection.End()
	if results.Scan(); results.Text() != "true 0" || injection.CountAffectedOperations() != 1 {
		t.Errorf("the blocked removal gave %q with %d affected operations, expected success and 1", results.Text(), injection.CountAffectedOperations())
	}
	testutil.RequireNoError(t, errors.Join(input.Close(), child.Wait()))
}
