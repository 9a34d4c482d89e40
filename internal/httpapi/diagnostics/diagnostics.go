// Package diagnostics has the routes of the liveness and readiness probes and of the Go profiler.
package diagnostics

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/pprof"
	"slices"

	"github.com/valyala/fasthttp/fasthttpadaptor"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

const profilerPath = "/_syncset/debug/pprof"

// NewRoutes returns the routes. The probes need no credentials, and reveal nothing but their result.
func NewRoutes(backend service.Backend) []rest.Route {
	getOrHead := []string{http.MethodGet, http.MethodHead}
	return []rest.Route{
		{Name: "liveness", Methods: getOrHead, Paths: []string{"/_syncset/live"}, Role: rest.RoleNone, IgnoresQuery: true,
			Handle: func(call *rest.Call) error { return call.WriteJSON(map[string]bool{"live": true}) }},
		{Name: "readiness", Methods: getOrHead, Paths: []string{"/_syncset/ready"}, Role: rest.RoleNone, IgnoresQuery: true,
			Handle: func(call *rest.Call) error { return reportReadiness(call, backend) }},
		{Name: "in_sync", Methods: getOrHead, Paths: []string{"/_syncset/in_sync"}, Role: rest.RoleNone, IgnoresQuery: true,
			Handle: func(call *rest.Call) error { return reportInSync(call, backend) }},
		{Name: "profiler", Methods: []string{http.MethodGet}, Paths: []string{profilerPath, profilerPath + "/{profile}"},
			Role: rest.RoleAdmin, Parameters: []string{"seconds", "debug", "gc"}, Handle: serveProfile},
	}
}

func reportReadiness(call *rest.Call, backend service.Backend) error {
	if err := CheckReadiness(backend); err != nil {
		return err
	}
	return call.WriteJSON(map[string]bool{"ready": true})
}

// CheckReadiness returns a 503 if clients should use another node. It ignores the control plane's reachability:
// healthy shards work without it, and a load balancer must not drop all nodes because of it.
func CheckReadiness(backend service.Backend) error {
	var reason string
	switch state := backend.GetState(); {
	case state == nil:
		reason = "this node has not registered with the control plane yet"
	case errors.Is(backend.Execute(nil, rest.DefaultTimeout), service.ErrNotReady):
		reason = "this node is stopping or registering again"
	case !state.IsNodeAlive(backend.GetNodeID()) && !protocol.IsGateway(backend.GetNodeID()):
		reason = "the control plane considers this node down"
	case state.IsNodeDrained(backend.GetNodeID()):
		reason = "this node is drained, and can be removed at any time"
	case backend.HasOnlyUnconfirmedNodes():
		reason = "no node has reached the control-plane leader of this gateway, so it may dial none"
	case backend.IsStateBlocked():
		reason = "this node's disk hangs, so it cannot apply changes of the cluster state"
	case !isAnyNodeResponsive(backend, []protocol.NodeID{backend.GetNodeID()}):
		reason = "this node's event loop is blocked"
	case backend.GetLeaderName() == "" && isStoppedForRecovery(backend):
		reason = "`syncset recover-cluster` has stopped this node until the control plane has a leader"
	case backend.GetLeaderName() == "" && isIsolated(backend, state):
		reason = "this node reaches neither the control plane nor another node"
	default:
		return nil
	}
	return rest.NewError(http.StatusServiceUnavailable, "node_not_ready_exception", "%s", reason)
}

// isStoppedForRecovery reports whether this node, which must have a state, reports the applied version 0.
func isStoppedForRecovery(backend service.Backend) bool {
	id := backend.GetNodeID()
	version, hasAnswered := catalog.QueryNodes([]protocol.NodeID{id}, backend.GetAppliedStateVersion)[id]
	return hasAnswered && version == 0
}

// isIsolated probes a random sample of the other live nodes. It is false if there are none.
func isIsolated(backend service.Backend, state *cluster.State) bool {
	const maxSampleSize = 16
	sample := slices.DeleteFunc(state.ListLiveNodeIDs(), func(id protocol.NodeID) bool { return id == backend.GetNodeID() })
	rand.Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	return len(sample) > 0 && !isAnyNodeResponsive(backend, sample[:min(len(sample), maxSampleSize)])
}

// isAnyNodeResponsive reports whether the event loop of one of nodes answers within catalog.NodeQueryTimeout.
func isAnyNodeResponsive(backend service.Backend, nodes []protocol.NodeID) bool {
	ctx, cancel := context.WithTimeout(context.Background(), catalog.NodeQueryTimeout)
	defer cancel()
	results := make(chan error, len(nodes))
	for _, id := range nodes {
		go func() {
			_, err := backend.GetAppliedStateVersion(ctx, id)
			results <- err
		}()
	}
	for range nodes {
		if <-results == nil {
			return true
		}
	}
	return false
}

func serveProfile(call *rest.Call) error {
	const maxSeconds = 300
	if call.GetCount("seconds", 0) > maxSeconds {
		return rest.NewArgumentError("parameter [seconds] must be at most %d", maxSeconds)
	}
	var handler http.Handler
	switch name := call.GetVariable("profile"); name {
	case "":
		handler = http.HandlerFunc(pprof.Index)
	case "profile":
		handler = http.HandlerFunc(pprof.Profile)
	case "trace":
		handler = http.HandlerFunc(pprof.Trace)
	default:
		handler = pprof.Handler(name)
	}
	return rest.AdaptHandler(fasthttpadaptor.NewFastHTTPHandler(handler))(call)
}
