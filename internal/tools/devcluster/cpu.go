package devcluster

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// GetCPUSeconds returns the user and system time of all runs. A running process needs /proc.
func (p *Process) GetCPUSeconds() (float64, error) {
	p.mutex.Lock()
	run, endedSeconds := p.current, p.endedCPUSeconds
	p.mutex.Unlock()
	if run == nil {
		return endedSeconds, nil
	}
	seconds, err := ReadCPUSeconds(run.command.Process.Pid)
	if err != nil {
		select {
		case <-run.exited: // The process was reaped after the lock was released.
			return p.GetCPUSeconds()
		case <-time.After(time.Second):
		}
	}
	return endedSeconds + seconds, err
}

// SumCPUSeconds returns the total CPU time of the processes, including their ended runs.
func SumCPUSeconds(processes ...*Process) (float64, error) {
	total := 0.0
	for _, process := range processes {
		seconds, err := process.GetCPUSeconds()
		if err != nil {
			return 0, err
		}
		total += seconds
	}
	return total, nil
}

// ReadCPUSeconds returns the user and system time of any local process, from /proc.
func ReadCPUSeconds(pid int) (float64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, fmt.Errorf("read CPU time of pid %d: %w", pid, err)
	}
	stat, err := process.Stat()
	if err != nil {
		return 0, fmt.Errorf("read CPU time of pid %d: %w", pid, err)
	}
	return stat.CPUTime(), nil
}

// GetCPUSeconds returns the CPU time of all nodes and controllers, including their ended runs.
func (c *Cluster) GetCPUSeconds() (float64, error) { return SumCPUSeconds(c.GetProcesses()...) }
