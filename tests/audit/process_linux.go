package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"syncset/internal/tools/audit"
	"syncset/internal/tools/diskfault"
)

const (
	roleNode       = "node"
	roleController = "controller"
	roleGateway    = "gateway"
)

// process is one entry of cluster.json, which the fault driver runs as its own child.
type process struct {
	Name, Role, Rack, URL string
	DataDirectory         string `json:"data_dir"`
	Command               []string

	// groupID identifies the process's connections to the packet filter. It is 0 without partitions.
	groupID uint32
	// injector is nil unless commandPrefix puts the process under it.
	injector      *diskfault.Injector
	commandPrefix []string
	child         *exec.Cmd // nil after kill
	exited        chan struct{}
}

// createCluster lets `syncset dev` create a cluster in directory, stops it, and returns its processes.
// Small logs and memory budgets make flushes, log trimming and snapshots happen within a short run.
func createCluster(ctx context.Context, binary, directory string, port int, flags ...string) ([]*process, error) {
	launcher := &process{Name: "dev", DataDirectory: directory, Command: append([]string{binary, "dev", "--secure", "--data-dir", directory,
		"--port", strconv.Itoa(port), "--controller-flag=--rebuild-delay=5s", "--node-flag=--memory-budget=128MiB",
		"--node-flag=--log-segment-size=256KiB", "--node-flag=--log-retention-size=1MiB"}, flags...)}
	if err := launcher.startChild(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	var description struct{ Processes []*process }
	err := audit.RetryUntilSuccess(ctx, func() error {
		if err := launcher.checkRunning(); err != nil {
			cancel()
			return err
		}
		content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(content, &description)
	})
	launcher.sendSignal(syscall.SIGTERM)
	<-launcher.exited
	for _, p := range description.Processes {
		p.DataDirectory = cmp.Or(p.DataDirectory, filepath.Join(directory, p.Name)) // names a gateway's log
	}
	return description.Processes, err
}

func (p *process) startChild() error {
	logFile, err := os.OpenFile(p.DataDirectory+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := slices.Concat(p.commandPrefix, p.Command)
	child, exited := exec.Command(command[0], command[1:]...), make(chan struct{})
	child.Stdout, child.Stderr = logFile, logFile
	child.Env = append(os.Environ(), "SYNCSET_REPOSITORY_PATH="+filepath.Join(filepath.Dir(p.DataDirectory), "repositories"))
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if p.groupID != 0 {
		child.SysProcAttr.Credential = &syscall.Credential{Gid: p.groupID}
	}
	if err := child.Start(); err != nil {
		return err
	}
	p.child, p.exited = child, exited
	go func() {
		_ = child.Wait() // checkRunning reports an unexpected exit
		close(exited)
	}()
	return nil
}

// hasExited reports whether the process has exited without being killed.
func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return p.child != nil
	default:
		return false
	}
}

func (p *process) checkRunning() error {
	if p.hasExited() {
		return fmt.Errorf("%s exited by itself: %s", p.Name, p.child.ProcessState)
	}
	return nil
}

func (p *process) sendSignal(signal syscall.Signal) {
	if p.child != nil {
		_ = p.child.Process.Signal(signal) // checkRunning reports an unexpected exit
	}
}

// killProcesses sends SIGKILL to all processes before it waits for any.
func killProcesses(processes []*process) {
	for _, p := range processes {
		p.sendSignal(syscall.SIGKILL)
	}
	for _, p := range processes {
		if p.child != nil {
			<-p.exited
			p.child = nil
		}
	}
}

// pauseChild returns once every thread has stopped.
func (p *process) pauseChild() error {
	if p.child == nil {
		return nil
	}
	p.sendSignal(syscall.SIGSTOP)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return audit.RetryUntilSuccess(ctx, func() error {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.child.Process.Pid))
		for _, path := range paths {
			if status, _ := os.ReadFile(path); !strings.Contains(string(status), "State:\tT") {
				return fmt.Errorf("%s has not stopped", p.Name)
			}
		}
		return err
	})
}

func (p *process) getImageDirectory() string { return p.DataDirectory + ".image" }

// saveImage copies the data directory of the paused process, like a volume snapshot.
func (p *process) saveImage() error {
	defer p.sendSignal(syscall.SIGCONT)
	return errors.Join(p.pauseChild(), os.RemoveAll(p.getImageDirectory()), runProgram("", "cp", "-a", p.DataDirectory, p.getImageDirectory()))
}

// replaceDisk kills the process and gives it its saved image or an empty data directory.
func (p *process) replaceDisk(useImage bool) error {
	killProcesses([]*process{p})
	if err := os.RemoveAll(p.DataDirectory); err != nil || !useImage {
		return err
	}
	return os.Rename(p.getImageDirectory(), p.DataDirectory)
}

// getInternalPort returns the port on which the process accepts other processes, or 0 for a gateway.
func (p *process) getInternalPort() string {
	address := cmp.Or(p.getFlag("--listen"), p.getFlag("--transport-listen"), "0")
	return address[strings.LastIndex(address, ":")+1:]
}

// getFlag returns the value of a flag in the process's command, or "".
func (p *process) getFlag(name string) string {
	if i := slices.Index(p.Command, name); i >= 0 {
		return p.Command[i+1]
	}
	return ""
}

func runProgram(input, name string, arguments ...string) error {
	command := exec.Command(name, arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", name, arguments, err, output)
	}
	return nil
}
