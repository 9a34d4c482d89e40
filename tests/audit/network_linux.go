package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

// parentNamespaceVariable holds the network namespace of the process that created this one's.
const parentNamespaceVariable = "SYNCSET_AUDIT_PARENT_NAMESPACE"

const firstGroupID = 61000

func getNetworkNamespace() string {
	namespace, _ := os.Readlink("/proc/self/ns/net") // "" makes isInOwnNamespace false
	return namespace
}

func isInOwnNamespace() bool {
	parent, own := os.Getenv(parentNamespaceVariable), getNetworkNamespace()
	return parent != "" && own != "" && parent != own
}

// runInNewNamespace repeats this command in a new network namespace, so packet filters affect no other program.
func runInNewNamespace(ctx context.Context) error {
	namespace := getNetworkNamespace()
	if namespace == "" {
		return errors.New("--partitions needs /proc/self/ns/net")
	}
	child := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	child.Env = append(os.Environ(), parentNamespaceVariable+"="+namespace)
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	return child.Run()
}

// The nftables statements for the packets of a link.
const (
	actionDrop     = "drop"
	actionDropSome = "numgen random mod 100 < 20 drop"
	actionReset    = "numgen random mod 100 < 2 reject with tcp reset"
)

// link is one direction between two processes.
type link struct {
	sender, receiver *process
	action           string
}

// setBlockedLinks filters the packets of links, and no others. All processes share one address, so a connection is marked
// with its dialer's group id, and its other end is identified by the port. Clients reach every node throughout.
func setBlockedLinks(processes []*process, links []link) error {
	var marks, rules strings.Builder
	for _, p := range processes {
		fmt.Fprintf(&marks, "tcp flags & (syn|ack) == syn meta skgid %d ct mark set %[1]d\n", p.groupID)
	}
	for _, l := range links {
		fmt.Fprintf(&rules, "ct mark %d tcp dport %s %s\n", l.sender.groupID, l.receiver.getInternalPort(), l.action)
		fmt.Fprintf(&rules, "ct mark %d tcp sport %s %s\n", l.receiver.groupID, l.sender.getInternalPort(), l.action)
	}
	return runProgram(`add table ip audit
delete table ip audit
table ip audit {
chain mark_dialer { type filter hook output priority 0;
`+marks.String()+`}
chain drop_links { type filter hook input priority 0;
`+rules.String()+"}\n}\n", "nft", "-f", "-")
}
