package wire

import (
	"slices"
	"strings"

	"syncset/internal/core/protocol"
)

// These start the problem of a controller that does not answer, and of one that works but avoids the leadership.
const (
	ProblemUnreachable = "is unreachable: "
	ProblemSlow        = "is slow, and avoids the leadership: "
)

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
	if problem == "" && r.Status.GetSlowness() != "" {
		problem = ProblemSlow + r.Status.Slowness
	}
	return &protocol.ControllerInfo{
		Name:                  r.Status.GetMember().GetName(),
		Address:               member.Address,
		IsVoter:               ContainsMember(r.Status.GetVoters(), r.Status.GetMember().GetId()),
		IsLeader:              r.Status.GetIsLeader(),
		Problem:               problem,
		IsSlow:                r.Status.GetSlowness() != "",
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
