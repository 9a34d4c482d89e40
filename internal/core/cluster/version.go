package cluster

import (
	"fmt"
	"strings"

	"syncset/internal/core/protocol"
)

// The cluster version selects the formats, commands and messages that processes may use. It is also the
// format_version of their data directories. See journal/cluster-version.md.
const (
	// PreviousVersion is that of the previous release, whose states have no cluster_version.
	PreviousVersion = 1
	// LatestVersion is the highest that this build supports.
	LatestVersion = 2
)

// IsUpgradeFinalized reports whether the features of LatestVersion may be used. It never changes back to
// false. While it is false, any process may still be of the previous release. s may be nil.
func (s *State) IsUpgradeFinalized() bool {
	return s != nil && s.ClusterVersion >= LatestVersion
}

// DescribeUnfinalizedUpgrade says why feature is refused while IsUpgradeFinalized is false.
func DescribeUnfinalizedUpgrade(feature string) string {
	return fmt.Sprintf("%s needs cluster version %d; upgrade every node and controller, then run `syncset finalize-upgrade`", feature, LatestVersion)
}

// ListOutdatedNodes returns the names of the nodes that last registered without support for LatestVersion.
func (s *State) ListOutdatedNodes() (names []string) {
	for _, node := range listRecords(s.Nodes) {
		if node.MaxClusterVersion < LatestVersion && !node.IsReplaced {
			names = append(names, node.Name)
		}
	}
	return names
}

// raiseVersion performs one or both of the two steps of a finalization.
func (e *editor) raiseVersion(request *protocol.VersionChange) *protocol.ChangeResult {
	if names := e.ListOutdatedNodes(); len(names) > 0 {
		return refuseInvalid("these nodes do not support cluster version %d; upgrade or remove them: %s", LatestVersion, strings.Join(names, ", "))
	}
	e.RequiredVersion = max(e.RequiredVersion, request.GetVersion())
	if !request.GetIsPreparation() {
		e.ClusterVersion = max(e.ClusterVersion, request.GetVersion())
	}
	return nil
}

// IsInPreviousVersion reports whether the previous release applies this request.
func IsInPreviousVersion(request *protocol.AdminRequest) bool {
	const lastFieldNumber = 17
	message := request.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().ByName("operation"))
	return field != nil && field.Number() <= lastFieldNumber
}

// CheckCommand returns an error if a newer release could apply command differently. The caller must then
// stop, because skipping the command would make its state differ from that of the other controllers.
func CheckCommand(base *State, command *protocol.Command) error {
	for index, change := range command.GetChanges() {
		// Before finalization the previous release's leader commits unknown admin requests, and refuses them.
		isUnknownAdmin := change.GetAdmin() != nil && change.GetAdmin().Operation == nil && base.IsUpgradeFinalized()
		if change.GetOperation() == nil || isUnknownAdmin || change.GetRaiseVersion().GetVersion() > LatestVersion {
			return fmt.Errorf("change %d is unknown in cluster version %d; run a newer release", index, LatestVersion)
		}
	}
	return nil
}

// CheckNewPromotion is CheckPromotion with the stricter rule of LatestVersion. The leader applies it before it
// proposes a promotion, which is safe at any cluster version.
func (s *State) CheckNewPromotion(shard *protocol.Shard, candidateID protocol.CopyID, replies []*protocol.SealReply) error {
	latest := *s
	latest.ClusterVersion = LatestVersion
	return latest.CheckPromotion(shard, candidateID, replies)
}
