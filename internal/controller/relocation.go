package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/wire"
	"syncset/internal/transport"
)

// The Raft configuration holds the members' addresses, and only a leader can change it. When a majority has
// moved, an operator therefore gives each controller the new addresses, which it dials until the configuration
// has them.

// Relocate tells the running controllers at addresses about each other, and waits until a leader has stored
// their advertised addresses.
func Relocate(ctx context.Context, endpoint *transport.Endpoint, addresses []string) error {
	caller, statuses, err := connectToControllers(ctx, endpoint, addresses)
	if err != nil {
		return err
	}
	var moved []*wire.Member
	for i, status := range statuses {
		if wire.ContainsMember(moved, status.Member.Id) {
			return fmt.Errorf("--controllers has two addresses of controller %s, or two copies of its data directory are running", status.Member.GetName())
		}
		if !wire.ContainsMember(status.Voters, status.Member.Id) {
			return fmt.Errorf("the controller at %s is not a voter; use `syncset add-controller` once there is a leader", addresses[i])
		}
		moved = append(moved, status.Member)
	}
	return applyRequest(ctx, caller, addresses, &wire.ManagementRequest{MovedMembers: moved}, func(status *wire.ControllerStatus) error {
		for _, member := range moved {
			if findAddress(status.Voters, member.Id) != member.Address {
				return fmt.Errorf("controller %s has not stored the address of %s; it %s", status.Member.GetName(), member.GetName(), status.Problem)
			}
		}
		return nil
	})
}

// checkForOriginal returns an error if another process answers with this member's id at its address in members.
// Each of the two would keep superseding the other's generation, and so cause elections without end.
func (m *member) checkForOriginal(members []*wire.Member) error {
	storedAddress := findAddress(members, m.self.Id)
	if storedAddress == "" || storedAddress == m.self.Address {
		return nil
	}
	other := m.management.GetStatuses(m.ctx, []string{storedAddress}, diskCallTimeout)[0].Status.GetMember()
	if other.GetId() == m.self.Id && other.Address != m.self.Address { // storedAddress can be an alias of this process.
		return fmt.Errorf("is a copy of the directory of the controller that is running at %s; start a new controller with an empty one", storedAddress)
	}
	return nil
}

// checkForMovedCopy finds a copy that has moved after this directory's log ended, so only a peer's report has its address.
func (m *member) checkForMovedCopy(report *wire.RecoveryReport) error {
	address := findAddress(report.Voters, m.self.Id)
	if address == findAddress(slices.Concat(m.getMembers()), m.self.Id) || getReportPosition(report).Compare(m.getLastPosition()) <= 0 {
		return nil
	}
	check, _ := m.checkedAddresses.LoadOrStore(address, sync.OnceValue(func() error { return m.checkForOriginal(report.Voters) }))
	return check.(func() error)()
}

// findAddress returns "" if no member has this id.
func findAddress(members []*wire.Member, id string) string {
	if index := slices.IndexFunc(members, func(member *wire.Member) bool { return member.Id == id }); index >= 0 {
		return members[index].Address
	}
	return ""
}

// resolveAddress returns the address to dial for target.
func (m *member) resolveAddress(target *wire.Member) string {
	moved, isMoved := m.movedAddresses.Load(target.Id)
	if !isMoved {
		return target.Address
	}
	if voters, _ := m.getMembers(); findAddress(voters, target.Id) == moved {
		m.movedAddresses.CompareAndDelete(target.Id, moved) // A later `syncset add-controller` may move it again.
	}
	return moved.(string)
}

// replicationPause fails the appends to one Raft address.
type replicationPause struct {
	address raft.ServerAddress
	// isInEffect is signaled by the replicating goroutine, which then has no successful append in progress.
	isInEffect chan struct{}
}

// pauseReplication stops the appends to the stored address of member, if that is about to change, until resume is
// called. Raft's replicating goroutine reads the peer without its lock after each successful append, which would
// be a data race with the change. It requires membershipMutex.
func (l *leadership) pauseReplication(member *wire.Member) (resume func()) {
	m := l.member
	if stored := findAddress(slices.Concat(m.getMembers()), member.Id); stored != "" && stored != member.Address && member.Id != m.self.Id {
		pause := &replicationPause{formatRaftAddress(&wire.Member{Id: member.Id, Address: stored}), make(chan struct{}, 1)}
		m.pause.Store(pause)
		select {
		case <-pause.isInEffect:
		case <-l.ctx.Done():
		}
	}
	return func() { m.pause.Store(nil) }
}

// storeMovedAddresses commits the addresses from Relocate. It requires membershipMutex.
func (l *leadership) storeMovedAddresses() error {
	voters, _ := l.member.getMembers()
	for _, voter := range voters {
		if moved := (&wire.Member{Id: voter.Id, Address: l.member.resolveAddress(voter)}); moved.Address != voter.Address {
			if err := l.addNonVoter(moved); err != nil { // For a voter this only updates the address.
				return err
			}
		}
	}
	return nil
}
