package scenario

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"

	"syncset/internal/tools/devcluster"
)

const (
	blkioRoot = "/sys/fs/cgroup/blkio"
	// loopDiskSize is the size of a sparse file.
	loopDiskSize = 8 << 30
	// Files of a blkio cgroup. A limit of zero is none.
	writeOperationLimit = "blkio.throttle.write_iops_device"
	writeByteLimit      = "blkio.throttle.write_bps_device"
)

// ErrUnsupported means that this machine cannot inject the scenario's fault.
var ErrUnsupported = errors.New("disk faults need root, loop devices, mkfs.ext4 and the blkio controller of cgroup v1")

func runProgram(name string, arguments ...string) (string, error) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w: %s", name, strings.Join(arguments, " "), err, output)
	}
	return strings.TrimSpace(string(output)), nil
}

// mountLoopDisk mounts a new ext4 file system at mountPath, with its image beside it. A limit on a
// shared file system would delay the journal commits of other processes too.
func mountLoopDisk(mountPath string) (unmount func() error, err error) {
	if _, err := os.Stat(filepath.Join(blkioRoot, writeOperationLimit)); err != nil || os.Geteuid() != 0 {
		return nil, ErrUnsupported
	}
	imagePath := mountPath + ".ext4"
	if err := errors.Join(os.MkdirAll(mountPath, 0o700), os.WriteFile(imagePath, nil, 0o600), os.Truncate(imagePath, loopDiskSize)); err != nil {
		return nil, err
	}
	if _, err = runProgram("mkfs.ext4", "-q", "-E", "lazy_itable_init=0,nodiscard", "-N", "65536", imagePath); err == nil {
		_, err = runProgram("mount", "-o", "loop", imagePath, mountPath)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	return func() error {
		_, err := runProgram("umount", mountPath)
		return errors.Join(err, os.Remove(imagePath))
	}, nil
}

// throttleDisk limits the node's writes to the device of its data directory, in a new child of its
// blkio cgroup.
func throttleDisk(node *devcluster.Process, limitFileName string, limit int) (undo func() error, err error) {
	deviceNumber, err := runProgram("mountpoint", "--fs-devno", node.DataDirectory)
	if err != nil {
		return nil, err
	}
	process, err := procfs.NewProc(node.GetPID())
	if err != nil {
		return nil, err
	}
	cgroups, err := process.Cgroups()
	index := slices.IndexFunc(cgroups, func(cgroup procfs.Cgroup) bool { return slices.Contains(cgroup.Controllers, "blkio") })
	if index < 0 {
		return nil, errors.Join(ErrUnsupported, err)
	}
	parentPath := filepath.Join(blkioRoot, cgroups[index].Path)
	childPath := filepath.Join(parentPath, fmt.Sprintf("syncset-scenario-%d", process.PID))
	if err := os.Mkdir(childPath, 0o755); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	setLimit := func(value int) error {
		return os.WriteFile(filepath.Join(childPath, limitFileName), fmt.Appendf(nil, "%s %d", deviceNumber, value), 0)
	}
	moveProcess := func(cgroupPath string) error {
		return os.WriteFile(filepath.Join(cgroupPath, "cgroup.procs"), []byte(strconv.Itoa(process.PID)), 0)
	}
	undo = func() error { return errors.Join(setLimit(0), moveProcess(parentPath), os.Remove(childPath)) }
	if err := errors.Join(setLimit(limit), moveProcess(childPath)); err != nil {
		return nil, errors.Join(err, undo())
	}
	return undo, nil
}
