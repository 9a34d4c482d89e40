package wire

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"syncset/internal/core/protocol"
)

// ProblemUnreachable starts the problem of a controller that does not answer.
const ProblemUnreachable = "is unreachable: "

// ProblemSlowDisk starts the problem of a controller whose syncs take at least SlowSyncLatency.
const (
	ProblemSlowDisk = "has a slow disk: "
	SlowSyncLatency = 250 * time.Millisecond
)

// GetSyncLatency returns zero if the latency is unknown.
func (s *ControllerStatus) GetSyncLatency() time.Duration {
	return time.Duration(s.GetSyncLatencyUs()) * time.Microsecond
}

// GetName returns the controller's name, which a replaced data directory keeps.
func (m *Member) GetName() string {
	name, _, _ := strings.Cut(m.GetId(), "/")
	return name
}

// ContainsMember reports whether one of members has this id.
func ContainsMember(members []*Member, id string) bool {
	return slices.ContainsFunc(members, func(member *Member) bool { return member.Id == id })
}

// BuildInfo converts the result for operators. member is the controller that was asked.
func (r StatusResult) BuildInfo(member *Member) *protocol.ControllerInfo {
	if r.Err != nil {
		return &protocol.ControllerInfo{Name: member.GetName(), Address: member.Address, Problem: ProblemUnreachable + r.Err.Error()}
	}
	problem := r.Status.GetProblem()
	if latency := r.Status.GetSyncLatency(); latency >= SlowSyncLatency {
		slowness := ProblemSlowDisk + fmt.Sprintf("each sync takes %s or more, which delays failovers if it leads or a majority needs it",
			latency.Round(time.Millisecond))
		if problem != "" {
			slowness += ". It also " + problem
		}
		problem = slowness
	}
	// A connection from before the expiry still delivers the status.
	if expiryTime := r.Status.GetCertificateExpiryTime(); expiryTime != 0 && expiryTime <= time.Now().Unix() {
		problem = "has an expired certificate or CA, so no process can connect to it; renew it as in docs/security.md"
	}
	return &protocol.ControllerInfo{
		Name:                  r.Status.GetMember().GetName(),
		Address:               member.Address,
		Rack:                  r.Status.GetRack(),
		IsVoter:               ContainsMember(r.Status.GetVoters(), r.Status.GetMember().GetId()),
		IsLeader:              r.Status.GetIsLeader(),
		Problem:               problem,
		CertificateExpiryTime: r.Status.GetCertificateExpiryTime(),
		CpuSeconds:            r.Status.GetCpuSeconds(),

		MaxClusterVersion: r.Status.GetMaxClusterVersion(),
	}
}

// ListAddresses returns the members' addresses, in the same order.
func ListAddresses(members []*Member) []string {
	addresses := make([]string, len(members))
	for i, member := range members {
		addresses[i] = member.Address
	}
	return addresses
}
