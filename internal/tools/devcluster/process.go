package devcluster

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// stopTimeout is how long a process may take to exit after SIGTERM before it gets SIGKILL.
const stopTimeout = 20 * time.Second

// Process is one node or controller across its restarts. Its methods are safe for concurrent use.
type Process struct {
	Spec
	// URL is empty for a controller.
	URL           string
	DataDirectory string
	// LogPath receives the standard output and error of every run.
	LogPath string
	// Command is the program and its arguments. It can be changed while the process is not running.
	Command []string

	environment      []string
	isOversubscribed bool
	logger           *slog.Logger

	mutex            sync.Mutex
	current          *execution // nil while the process is not running
	isPaused         bool
	endedCPUSeconds  float64
	unexpectedErrors []error
}

// execution is one run of a Process.
type execution struct {
	command        *exec.Cmd
	exited         chan struct{}
	isExitExpected bool
}

// NewProcess describes a process that is not part of a Cluster, such as another database's server.
func NewProcess(spec Spec, command []string, logPath string) *Process {
	return &Process{Spec: spec, Command: command, LogPath: logPath,
		environment: append(os.Environ(), spec.Environment...), logger: slog.Default()}
}

// Start runs the command and does not wait for readiness. On Linux the process dies with this one.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current != nil {
		return fmt.Errorf("%s is already running", p.Name)
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Env, command.Stdout, command.Stderr = p.environment, logFile, logFile
	if err := startChild(command, p.isOversubscribed); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.current = &execution{command: command, exited: make(chan struct{})}
	go p.waitForExit(p.current)
	return nil
}

func (p *Process) waitForExit(run *execution) {
	_ = run.command.Wait() // ProcessState has the result.
	state := run.command.ProcessState
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.endedCPUSeconds += (state.UserTime() + state.SystemTime()).Seconds()
	p.current, p.isPaused = nil, false
	if !run.isExitExpected {
		p.logger.Warn("process exited", "name", p.Name, "state", state.String(), "log", p.LogPath)
		p.unexpectedErrors = append(p.unexpectedErrors,
			fmt.Errorf("%s exited (%s); %s ends with:\n%s", p.Name, state, p.LogPath, p.ReadLogTail()))
	}
	close(run.exited)
}

// TakeExitError returns and clears an error for the exits that neither Kill nor Stop caused.
func (p *Process) TakeExitError() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := errors.Join(p.unexpectedErrors...)
	p.unexpectedErrors = nil
	return err
}

// ReadLogTail returns the last few kilobytes of the log, or the reason why it cannot be read.
func (p *Process) ReadLogTail() string {
	const tailSize = 4096
	file, err := os.Open(p.LogPath)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-tailSize, io.SeekEnd) // A shorter file is read from its start.
	tail, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	return string(tail)
}

// GetPID returns the process id, or 0 if the process is not running.
func (p *Process) GetPID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		return 0
	}
	return p.current.command.Process.Pid
}

// IsActive reports whether the process is running and not paused by Pause.
func (p *Process) IsActive() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current != nil && !p.isPaused
}

// Pause sends SIGSTOP.
func (p *Process) Pause() error { return p.setPaused(true, syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.setPaused(false, syscall.SIGCONT) }

func (p *Process) setPaused(isPaused bool, signal syscall.Signal) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		return fmt.Errorf("%s is not running", p.Name)
	}
	p.isPaused = isPaused
	return p.current.command.Process.Signal(signal)
}

// requestExit sends signals, and returns a channel that is closed once the process has exited.
func (p *Process) requestExit(signals ...syscall.Signal) <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		exited := make(chan struct{})
		close(exited)
		return exited
	}
	p.current.isExitExpected = true
	for _, signal := range signals {
		_ = p.current.command.Process.Signal(signal) // It fails only if the process has exited.
	}
	return p.current.exited
}

// Kill sends SIGKILL, if the process is running, and waits for its exit.
func (p *Process) Kill() { KillAll(p) }

// KillAll sends SIGKILL to all processes before it waits for any, as when a rack loses power.
func KillAll(processes ...*Process) {
	var exits []<-chan struct{}
	for _, process := range processes {
		exits = append(exits, process.requestExit(syscall.SIGKILL))
	}
	for _, exited := range exits {
		<-exited
	}
}

// Stop sends SIGTERM, if the process is running, and waits for its exit. A process that ignores it
// is killed, and Stop returns an error.
func (p *Process) Stop() error {
	select {
	case <-p.requestExit(syscall.SIGTERM, syscall.SIGCONT):
		return nil
	case <-time.After(stopTimeout):
		p.Kill()
		return fmt.Errorf("%s did not exit within %s of SIGTERM and was killed", p.Name, stopTimeout)
	}
}

// StopAll stops the processes concurrently.
func StopAll(processes ...*Process) error {
	stopErrors := make([]error, len(processes))
	var group sync.WaitGroup
	for index, process := range processes {
		group.Go(func() { stopErrors[index] = process.Stop() })
	}
	group.Wait()
	return errors.Join(stopErrors...)
}

// StartAll starts those of the processes that are not running.
func StartAll(processes ...*Process) error {
	for _, process := range processes {
		if process.GetPID() == 0 {
			if err := process.Start(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Restart kills the process, if it is running, and starts it again.
func (p *Process) Restart() error {
	p.Kill()
	return p.Start()
}

// Wipe kills the process, if it is running, and deletes its data directory.
func (p *Process) Wipe() error {
	p.Kill()
	return os.RemoveAll(p.DataDirectory)
}
