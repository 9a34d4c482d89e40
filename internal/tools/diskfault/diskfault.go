// Package diskfault makes the disk of a child process fail, fill or hang. It works on any binary, and
// needs no privileges and no mount.
//
// The child runs under a seccomp filter that passes its file system calls to the Injector, which
// lets each call proceed, delays it or answers it with an error. The server has no code for this, so
// nothing can trigger a fault in a process that an Injector did not start. Everything ends with the
// two processes.
package diskfault

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"
)

// WrapperCommand is the hidden subcommand of syncset that passes its arguments to ExecuteFiltered.
const WrapperCommand = "execute-with-disk-faults"

// ErrUnsupported is the cause of CheckSupport's error.
var ErrUnsupported = errors.New("disk faults need seccomp user notification, as in Linux 5.19 or later")

// Action classifies a system call.
type Action uint8

// ActionWrite includes the allocation of space, and ActionRemove includes renaming.
const (
	ActionRead Action = iota
	ActionWrite
	ActionSync
	ActionOpen
	ActionRemove
	ActionGetFreeSpace
)

// Operation is one system call on a file in the Injector's directory.
type Operation struct {
	Action Action
	// Path is relative to the directory.
	Path string
}

// IsWriteOrSync reports whether the operation stores data.
func (o Operation) IsWriteOrSync() bool { return o.Action == ActionWrite || o.Action == ActionSync }

// Effect is what a Fault does.
type Effect uint8

const (
	// ReadError fails reads with EIO.
	ReadError Effect = iota
	// WriteError fails writes and syncs with EIO.
	WriteError
	// Full reports no free space, and fails with ENOSPC each write that would extend a file.
	Full
	// Hang blocks every operation until the fault ends. Only SIGKILL interrupts a blocked one.
	Hang
	// Slow delays every operation by Fault.Delay.
	Slow
	// Refusal fails with Fault.Errno each write, creation, removal and renaming, while the free space looks unchanged.
	Refusal
)

// Fault describes one fault.
type Fault struct {
	Effect Effect
	Delay  time.Duration
	Errno  syscall.Errno
	// IsAffected, if set, selects the operations that get the effect.
	IsAffected func(Operation) bool
	// IsTrigger, if set, postpones the fault until the first operation that it accepts, which is included.
	IsTrigger func(Operation) bool
}

// Injection is a Fault in progress.
type Injection struct {
	Fault
	injector       *Injector
	started, ended chan struct{}
	// The injector's mutex guards these.
	isStarted     bool
	affectedCount int
}

// Injector controls the disk of one process across its restarts. It is safe for concurrent use.
type Injector struct {
	directory string
	// socketName and closeSocket are set by listenForProcesses.
	socketName  string
	closeSocket func() error

	mutex      sync.Mutex
	injections []*Injection
}

// New returns an injector for the files under directory, which must be absolute and free of symbolic links.
func New(directory string) (*Injector, error) {
	if err := CheckSupport(); err != nil {
		return nil, err
	}
	injector := &Injector{directory: directory}
	return injector, injector.listenForProcesses()
}

// GetSocketName returns the argument for ExecuteFiltered that puts a process under this injector.
func (i *Injector) GetSocketName() string { return i.socketName }

// Close refuses further starts. A running process continues until it exits.
func (i *Injector) Close() error { return i.closeSocket() }

// Inject starts fault. It lasts until Injection.End, also across restarts of the process.
func (i *Injector) Inject(fault Fault) *Injection {
	injection := &Injection{Fault: fault, injector: i, started: make(chan struct{}), ended: make(chan struct{})}
	if injection.isStarted = fault.IsTrigger == nil; injection.isStarted {
		close(injection.started)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.injections = append(i.injections, injection)
	return injection
}

// GetStarted returns a channel that is closed once Fault.IsTrigger has accepted an operation.
func (n *Injection) GetStarted() <-chan struct{} { return n.started }

// CountAffectedOperations returns the number of operations that have failed or waited so far.
func (n *Injection) CountAffectedOperations() int {
	n.injector.mutex.Lock()
	defer n.injector.mutex.Unlock()
	return n.affectedCount
}

// End ends the fault and releases the blocked operations. It can be called repeatedly.
func (n *Injection) End() {
	n.injector.mutex.Lock()
	defer n.injector.mutex.Unlock()
	if index := slices.Index(n.injector.injections, n); index >= 0 {
		n.injector.injections = slices.Delete(n.injector.injections, index, index+1)
		close(n.ended)
	}
}

func (i *Injector) hasInjections() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return len(i.injections) > 0
}

// findInjection returns the first injection that affects operation, or nil.
func (i *Injector) findInjection(operation Operation, extendsFile, createsFile bool) *Injection {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, injection := range i.injections {
		if !injection.isStarted && injection.IsTrigger(operation) {
			injection.isStarted = true
			close(injection.started)
		}
		hasEffect := [...]bool{
			ReadError:  operation.Action == ActionRead,
			WriteError: operation.IsWriteOrSync(),
			Full:       operation.Action == ActionGetFreeSpace || extendsFile,
			Hang:       true,
			Slow:       true,
			Refusal:    operation.Action == ActionWrite || operation.Action == ActionRemove || createsFile,
		}[injection.Effect]
		if injection.isStarted && hasEffect && (injection.IsAffected == nil || injection.IsAffected(operation)) {
			injection.affectedCount++
			return injection
		}
	}
	return nil
}
