package auth

import (
	"net/http"
	"strings"

	"github.com/valyala/fasthttp"

	"syncset/internal/core/access"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

// A gateway applies its certificate's grants itself only to give its clients a clear 403. The nodes and
// controllers enforce them.

// gatewayPrincipal has the rights that both a user and the certificate of a gateway have.
type gatewayPrincipal struct {
	user, gateway *principal
}

// IsAllowed implements rest.Principal.
func (p gatewayPrincipal) IsAllowed(role rest.Role, index string) bool {
	return p.user.IsAllowed(role, index) && p.gateway.IsAllowed(role, index)
}

// IsCreationAllowed implements rest.Principal.
func (p gatewayPrincipal) IsCreationAllowed(index, id string, isExternallyVersioned bool) bool {
	return p.user.IsCreationAllowed(index, id, isExternallyVersioned) && p.gateway.IsCreationAllowed(index, id, isExternallyVersioned)
}

// IsAllowedOnAnyIndex implements rest.Principal.
func (p gatewayPrincipal) IsAllowedOnAnyIndex(role rest.Role) bool {
	return p.user.IsAllowedOnAnyIndex(role) && p.gateway.IsAllowedOnAnyIndex(role)
}

// GetUserRecord is that of the user.
func (p gatewayPrincipal) GetUserRecord() *protocol.User { return p.user.GetUserRecord() }

// GetUser returns the user's own rights.
func (p gatewayPrincipal) GetUser() rest.Principal { return p.user }

// DescribeLimit ends the reason of a 403.
func (p gatewayPrincipal) DescribeLimit() string {
	return ", for both the user and this gateway, whose certificate grants [" + strings.Join(access.Grants(p.gateway.Grants).FormatTexts(), ",") + "]"
}

// LimitToGrants applies the grants of this process's certificate to every user. It must precede Authenticate.
func (a *Authenticator) LimitToGrants(grants access.Grants) {
	if !grants.IsAdministrator() {
		a.gateway = &principal{Grants: grants}
	}
}

// checkAdministrator refuses a user whose hashes the control plane withholds from this gateway.
func (a *Authenticator) checkAdministrator(request *fasthttp.RequestCtx, user *protocol.User) error {
	if a.gateway != nil && !access.Grants(a.gateway.Grants).CoversAdminGrants(user) {
		rest.RecordUnverifiedUser(request, user.Name)
		return rest.NewError(http.StatusForbidden, "security_exception",
			"user [%s] is an administrator, and this gateway's certificate lacks that user's admin grants; send the request to a node", user.Name)
	}
	return nil
}

func (a *Authenticator) newPrincipal(user *protocol.User) rest.Principal {
	if a.gateway != nil {
		return gatewayPrincipal{(*principal)(user), a.gateway}
	}
	return (*principal)(user)
}
