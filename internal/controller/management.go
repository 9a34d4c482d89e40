package controller

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"syncset/internal/channels"
	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

func (c *Controller) serveManagement(conn *transport.Conn) {
	for {
		var request wire.ManagementRequest
		if conn.ReadMessage(&request) != nil {
			return
		}
		response := &wire.ManagementResponse{}
		if conn.HasGatewayCertificate() && proto.Size(&request) > 0 { // An empty request only asks for the status.
			response.Error = transport.ErrGatewayCertificate.Error()
			response.AdminResponse = &protocol.AdminResponse{Error: protocol.AdminError_ADMIN_ERROR_INVALID, ErrorReason: response.Error} // It ends the retries.
		} else if err := c.handleManagementRequest(conn, &request, response); err != nil {
			response.Error = err.Error()
		} else {
			response.Status = c.buildStatus()
		}
		if m := c.getMember(); m != nil && !conn.HasGatewayCertificate() && proto.Size(&request) > 0 && !request.AdminRequest.GetGetStatus() {
			channels.SendSignal(m.hasRequest)
		}
		if conn.WriteMessage(response) != nil {
			return
		}
	}
}

func (c *Controller) handleManagementRequest(conn *transport.Conn, request *wire.ManagementRequest, response *wire.ManagementResponse) (err error) {
	if request.AdminRequest != nil {
		l, _ := c.getLeadership()
		if l == nil {
			return fmt.Errorf("controller %s is not the leader", c.options.Name)
		}
		response.AdminResponse, err = l.executeAdmin(l.ctx, request.AdminRequest)
		if !request.AdminRequest.GetGetStatus() && !request.AdminRequest.GetGetStateVersion() {
			c.logChange(conn, request.AdminRequest, response.AdminResponse)
			if err == nil && response.AdminResponse.GetError() == protocol.AdminError_ADMIN_ERROR_NONE {
				err = l.waitUntilStateIsSaved(response.AdminResponse.GetStateVersion())
			}
			if err != nil {
				response.AdminResponse = nil // The caller repeats the request.
			}
		}
		return err
	}
	if request.Initialization != nil {
		return c.initializeCluster(request.Initialization)
	}
	if request.RaisesFormatVersion {
		return c.raiseFormatVersion()
	}
	m := c.getMember()
	if request.CollectionId != 0 && m != nil {
		return fmt.Errorf("controller %s already belongs to cluster %s", c.options.Name, m.initialization.ClusterId)
	}
	if request.CollectionId != 0 {
		response.RecoveryPlan, err = c.collector.planRecovery(request.CollectionId)
	}
	if m != nil {
		for _, moved := range request.MovedMembers {
			m.movedAddresses.Store(moved.Id, moved.Address)
		}
		if request.OverridesRecovery {
			m.overrideRecovery()
		}
	}
	return err
}

func (c *Controller) initializeCluster(initialization *wire.Initialization) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.ctx.Err() != nil:
		return errors.New("controller is stopping")
	case initialization.TargetId != c.self.Id:
		return fmt.Errorf("initialization is for controller %s, but this is %s", initialization.TargetId, c.self.Id)
	case c.member != nil && c.member.initialization.ClusterId == initialization.ClusterId:
		return nil
	case c.member != nil:
		return fmt.Errorf("controller %s already belongs to cluster %s", c.options.Name, c.member.initialization.ClusterId)
	case initialization.ClusterId == "" || len(initialization.Voters) == 0:
		return errors.New("initialization needs cluster_id and voters")
	case initialization.ClusterVersion < cluster.PreviousVersion:
		c.options.Logger.Error("cannot join an older cluster: "+cluster.ConversionAdvice, "cluster_version", initialization.ClusterVersion)
		return fmt.Errorf("controller %s cannot join a cluster of version %d, expected at least %d", c.options.Name, initialization.ClusterVersion, cluster.PreviousVersion)
	}
	err := c.updateIdentity(func(identity *wire.Identity) {
		identity.Initialization, identity.FormatVersion = initialization, max(identity.FormatVersion, initialization.ClusterVersion)
	})
	if err == nil {
		err = c.startRaft(initialization)
	}
	if err != nil {
		c.cancel(err)
		return err
	}
	c.options.Logger.Info("controller initialized", "cluster_id", initialization.ClusterId)
	return nil
}
