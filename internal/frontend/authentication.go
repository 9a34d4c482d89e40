package frontend

import (
	"net/http"

	"github.com/valyala/fasthttp"

	"syncset/internal/auth"
	"syncset/internal/certificates"
	"syncset/internal/core/cluster"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

// UserSource keeps a node that is slow to apply states from admitting a deleted user.
type UserSource interface {
	// GetReceivedState returns the newest state that the node has received, which it may not have applied yet.
	GetReceivedState() *cluster.State
	// WaitForStateBacklog reports whether no newer state is queued behind that one, after a bounded wait.
	WaitForStateBacklog() bool
}

// newAuthenticationHook returns the rest.Options hook of secure mode.
func newAuthenticationHook(options Options, clusterCatalog *catalog.IndexResolver) func(*fasthttp.RequestCtx, rest.Role) (rest.Principal, error) {
	getState := options.Backend.GetState
	if options.Users != nil {
		getState = options.Users.GetReceivedState
	}
	authenticator := auth.NewAuthenticator(getState, clusterCatalog.TryRefreshState)
	authenticator.LimitToGrants(certificates.GetOwnGrants(options.TLS))
	return func(request *fasthttp.RequestCtx, role rest.Role) (rest.Principal, error) {
		if role != rest.RoleNone && options.Users != nil && !options.Users.WaitForStateBacklog() {
			return nil, rest.NewError(http.StatusServiceUnavailable, "node_not_ready_exception",
				"this node cannot apply changes of the cluster state, so its users may be outdated; the request was not applied; send it to another node")
		}
		return authenticator.Authenticate(request, role)
	}
}
