package cluster

import (
	"fmt"
	"strings"

	"syncset/internal/core/protocol"
)

// The cluster version selects the formats, commands and messages that processes may use. It is also the
// format_version of their data directories. A feature declares a named constant for the version that
// introduced it, and asks State.HasVersion. See journal/cluster-version.md.
const (
	// Version1 is that of release 0.1.0. Its states have no cluster_version. No cluster runs at the versions 1 to 4
	// any more: they identify data directories that need a conversion, and the rules behind isReplayBefore.
	Version1 = 1
	// Version2 has partitioned tables, retention, snapshots, the change feed, atomic groups and gateways.
	Version2 = 2
	// Version3 has the features that CHANGELOG.md lists as needing finalize-upgrade in release 0.3.0.
	Version3 = 3
	// Version4 has the fixes that CHANGELOG.md lists as needing finalize-upgrade in release 0.4.0.
	Version4 = 4
	// Version5 has the features that CHANGELOG.md lists as needing finalize-upgrade in release 0.5.0.
	Version5 = 5
	// Version6 has the fixes that CHANGELOG.md lists as needing finalize-upgrade in release 0.6.0.
	Version6 = 6

	// PreviousVersion is the lowest at which a cluster serves, and from which a rolling upgrade starts.
	PreviousVersion = Version5
	// LatestVersion is the highest that this build supports. No feature may depend on it, since it rises.
	LatestVersion = Version6
)

// ConversionAdvice tells an operator who has met a process, directory or cluster below PreviousVersion how to upgrade it.
const ConversionAdvice = "a rolling upgrade must start from release 0.5.0, after its `syncset finalize-upgrade`; " +
	"or stop every process, and start each node and controller with --convert-data, after which you cannot roll back"

// NewConversionError returns the refusal of a data directory whose formatVersion is below PreviousVersion.
func NewConversionError(formatVersion uint32) error {
	return fmt.Errorf("has format version %d, and is unchanged; %s. If the cluster is already at version %d or later, "+
		"and this process has only missed that finalization, start it alone with --convert-data", formatVersion, ConversionAdvice, PreviousVersion)
}

// HasVersion reports whether the features of version may be used. It never changes back to false. While it is
// false, any process may be of a release that lacks them. s may be nil.
func (s *State) HasVersion(version uint32) bool {
	return s != nil && max(s.ClusterVersion, Version1) >= version
}

// isReplayBefore guards a rule that only the replay of a Raft log needs. No cluster serves below PreviousVersion, but a
// controller's log can begin earlier, and each entry must give the state that it gave then. Call it only below Apply.
func (s *State) isReplayBefore(version uint32) bool {
	return !s.HasVersion(version)
}

// DescribeMissingVersion says why feature is refused while HasVersion(version) is false.
func DescribeMissingVersion(version uint32, feature string) string {
	return fmt.Sprintf("%s needs cluster version %d; upgrade every node, gateway and controller, then run `syncset finalize-upgrade`", feature, version)
}

// ListOutdatedNodes returns the names of the nodes that last registered without support for version.
func (s *State) ListOutdatedNodes(version uint32) (names []string) {
	for _, node := range listRecords(s.Nodes) {
		if node.MaxClusterVersion < version && !node.IsReplaced {
			names = append(names, node.Name)
		}
	}
	return names
}

// raiseVersion performs one or both of the two steps of a finalization.
func (e *editor) raiseVersion(request *protocol.VersionChange) *protocol.ChangeResult {
	if names := e.ListOutdatedNodes(request.GetVersion()); len(names) > 0 {
		return refuseInvalid("these nodes do not support cluster version %d; upgrade or remove them: %s", request.GetVersion(), strings.Join(names, ", "))
	}
	e.RequiredVersion = max(e.RequiredVersion, request.GetVersion())
	if !request.GetIsPreparation() {
		e.ClusterVersion = max(e.ClusterVersion, request.GetVersion())
	}
	return nil
}

// convertToVersion does not wait for the nodes, because each converts its data directory before it registers again.
func (e *editor) convertToVersion(version uint32) *protocol.ChangeResult {
	e.RequiredVersion, e.ClusterVersion = max(e.RequiredVersion, version), max(e.ClusterVersion, version)
	return nil
}

// GetOperationVersion returns the cluster version that introduced the operation of request.
func GetOperationVersion(request *protocol.AdminRequest) uint32 {
	const lastVersion1FieldNumber = 17 // Every later operation that is not listed here is of version 6.
	switch request.GetOperation().(type) {
	case *protocol.AdminRequest_FinalizeUpgrade, *protocol.AdminRequest_DiscardKeptCopies, *protocol.AdminRequest_ChangeUsers,
		*protocol.AdminRequest_ChangeRepository, *protocol.AdminRequest_ReportRestore:
		return Version2
	case *protocol.AdminRequest_ChangeSnapshots, *protocol.AdminRequest_StartRestore, *protocol.AdminRequest_ReportRestores:
		return Version3
	case *protocol.AdminRequest_RaiseSnapshotFloor, *protocol.AdminRequest_ChangeStandbyPromotion, *protocol.AdminRequest_ReplicateMetadata,
		*protocol.AdminRequest_ChangeAliases, *protocol.AdminRequest_ConfirmAliasFences:
		return Version5
	}
	message := request.ProtoReflect()
	if field := message.WhichOneof(message.Descriptor().Oneofs().ByName("operation")); field != nil && field.Number() > lastVersion1FieldNumber {
		return Version6
	}
	return Version1
}

// CheckCommand returns an error if a newer release could apply command differently. The caller must then
// stop, because skipping the command would make its state differ from that of the other controllers.
func CheckCommand(base *State, command *protocol.Command) error {
	for index, change := range command.GetChanges() {
		// A leader of version 1 committed unknown admin requests, and refused them.
		isUnknownAdmin := change.GetAdmin() != nil && change.GetAdmin().Operation == nil && !base.isReplayBefore(Version2)
		if change.GetOperation() == nil || isUnknownAdmin || max(change.GetRaiseVersion().GetVersion(), change.GetConvertToVersion()) > LatestVersion {
			return fmt.Errorf("change %d is unknown in cluster version %d; run a newer release", index, LatestVersion)
		}
	}
	return nil
}
