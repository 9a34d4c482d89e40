package operations

import (
	"fmt"
	"strings"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// FinalizationResponse is the body of a successful finalize_upgrade. A node of version 2 omits ClusterVersion.
type FinalizationResponse struct {
	IsAcknowledged bool   `json:"acknowledged"`
	ClusterVersion uint32 `json:"cluster_version"`
}

func (h *handlers) handleFinalizeUpgrade(call *rest.Call) error {
	// A leader of the previous release would refuse the request without a usable reason.
	response, err := h.catalog.SendAdminRequest(call.GetDeadline(), &protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStatus{GetStatus: true}})
	if err != nil {
		return err
	}
	if state := h.catalog.GetState(); !state.HasVersion(cluster.LatestVersion) {
		if outdated := listOutdatedProcesses(state, response.Status); outdated != "" {
			return rest.NewArgumentError("upgrade or remove these processes first: %s", outdated)
		}
	}
	if err := h.catalog.SendChange(call, &protocol.AdminRequest{Operation: &protocol.AdminRequest_FinalizeUpgrade{FinalizeUpgrade: true}}); err != nil {
		return err
	}
	return call.WriteJSON(FinalizationResponse{IsAcknowledged: true, ClusterVersion: h.catalog.GetState().ClusterVersion})
}

// listOutdatedProcesses names the processes that are not known to support the latest cluster version.
func listOutdatedProcesses(state *cluster.State, controlPlane *protocol.ControlPlaneStatus) string {
	const maxNameCount = 10
	var names []string
	for _, controller := range controlPlane.GetControllers() {
		if strings.HasPrefix(controller.Problem, wire.ProblemUnreachable) {
			names = append(names, "the unreachable controller at "+controller.Address)
		} else if controller.MaxClusterVersion < cluster.LatestVersion {
			names = append(names, "controller "+controller.Name)
		}
	}
	for _, name := range state.ListOutdatedNodes(cluster.LatestVersion) {
		names = append(names, "node "+name)
	}
	for _, gateway := range controlPlane.GetGateways() {
		if gateway.MaxClusterVersion < cluster.LatestVersion {
			names = append(names, "gateway "+gateway.Name)
		}
	}
	return joinFirstNames(names, maxNameCount)
}

// describeUpgrade returns the activity for an upgrade that is not finalized, or nothing.
func describeUpgrade(state *cluster.State, controlPlane *protocol.ControlPlaneStatus) []string {
	if state.ClusterID == "" || state.HasVersion(cluster.LatestVersion) {
		return nil
	}
	if outdated := listOutdatedProcesses(state, controlPlane); outdated != "" {
		return []string{fmt.Sprintf("An upgrade is in progress. Upgrade these processes, then run `syncset finalize-upgrade`: %s.", outdated)}
	}
	if state.RequiredVersion >= cluster.LatestVersion {
		return []string{"The upgrade is being finalized, and waits for the live nodes. A rollback is no longer possible."}
	}
	return []string{"Every process is upgraded. Run `syncset finalize-upgrade` to enable the new features; a rollback is then impossible."}
}
