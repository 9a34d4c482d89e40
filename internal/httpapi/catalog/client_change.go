package catalog

import (
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// SendChange is SendAdminRequest for a change that call has asked for. It is refused if the call's user has lost a password or a
// grant by the state in which it would commit.
func (c *IndexResolver) SendChange(call *rest.Call, request *protocol.AdminRequest) error {
	request.Requester = call.GetRequester()
	if _, err := c.SendAdminRequest(call.GetDeadline(), request); err != nil {
		return err
	}
	if request.GetChangeUsers() != nil || request.GetReplicateMetadata() != nil {
		call.UpdateRequester(c.GetState()) // A restore can replace its own user's password, and must then continue.
	}
	return nil
}

// isRequesterRefusal reports whether err refuses a change because of its user.
func isRequesterRefusal(err error) bool {
	return IsRefusal(err, protocol.AdminError_ADMIN_ERROR_REQUESTER_DELETED) || IsRefusal(err, protocol.AdminError_ADMIN_ERROR_REQUESTER_CHANGED)
}
