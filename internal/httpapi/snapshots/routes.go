// Package snapshots serves OpenSearch's _snapshot API. It changes the cluster state itself, and lets a node
// access the repository, so it also works in a gateway.
package snapshots

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/monitoring"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
	"syncset/internal/timeutil"
)

const (
	maxBodySize = 1 << 20
	// defaultTimeout allows for checking or deleting millions of objects. It does not limit wait_for_completion.
	defaultTimeout = 10 * time.Minute
	retryInterval  = 100 * time.Millisecond
)

var namePattern = regexp.MustCompile(`^[^_\-\\/*?"<>|,#\s[:cntrl:]][^\\/*?"<>|,#\s[:cntrl:]]{0,254}$`)

// request is one call, with a state that was current when it arrived.
type request struct {
	*rest.Call
	catalog *catalog.IndexResolver
	state   *cluster.State
	// repository is the one that the path names, for routes that use exactly one.
	repository *protocol.Repository
}

// NewRoutes returns the endpoints of repositories, snapshots and snapshot policies.
func NewRoutes(indexCatalog *catalog.IndexResolver) []rest.Route {
	newRoute := func(name, methods, paths string, handle func(*request) error, parameters ...string) rest.Route {
		return rest.Route{
			Name: name, Methods: strings.Fields(methods), Paths: strings.Fields(paths), Role: rest.RoleAdmin,
			Parameters: append(parameters, "timeout", "cluster_manager_timeout", "master_timeout"), MaxBodySize: maxBodySize, DefaultTimeout: defaultTimeout,
			Handle: func(call *rest.Call) (err error) {
				r := &request{Call: call, catalog: indexCatalog}
				if r.state, err = indexCatalog.RefreshState(call.GetDeadline()); err != nil {
					return err
				}
				if name := call.GetVariable("repository"); name != "" {
					if r.repository = r.state.Repositories[name]; r.repository == nil {
						return newRepositoryMissingError(name)
					}
				}
				return handle(r)
			},
		}
	}
	newPolicyRoute := func(name, methods, paths string, handle func(*request) error, parameters ...string) rest.Route {
		return newRoute("sm."+name, methods, paths, handle, parameters...)
	}
	const policyPath = "/_plugins/_sm/policies/{policy}"
	const repositoryPath, snapshotPath = "/_snapshot/{repository}", "/_snapshot/{repository}/{snapshot}"
	return []rest.Route{
		newRoute("snapshot.create_repository", "PUT POST", "/_snapshot/{name}", (*request).putRepository, "verify"),
		newRoute("snapshot.get_repository", "GET", "/_snapshot /_snapshot/{name}", (*request).getRepositories, "local"),
		newRoute("snapshot.delete_repository", "DELETE", "/_snapshot/{name}", (*request).deleteRepository),
		newRoute("snapshot.verify_repository", "POST", repositoryPath+"/_verify", (*request).verifyRepository),
		newRoute("snapshot.cleanup_repository", "POST", repositoryPath+"/_cleanup", (*request).cleanUpRepository),
		newRoute("snapshot.create", "PUT POST", snapshotPath, (*request).createSnapshot, "wait_for_completion"),
		newRoute("snapshot.get", "GET", snapshotPath, (*request).getSnapshots, "ignore_unavailable", "verbose"),
		newRoute("snapshot.status", "GET", "/_snapshot/_status "+repositoryPath+"/_status "+snapshotPath+"/_status", (*request).getStatuses, "ignore_unavailable"),
		newRoute("snapshot.delete", "DELETE", snapshotPath, (*request).deleteSnapshots),
		newRoute("snapshot.restore", "POST", snapshotPath+"/_restore", (*request).restoreSnapshot, "wait_for_completion"),
		newRoute("cat.repositories", "GET", "/_cat/repositories", (*request).catRepositories, slices.Concat(monitoring.TableParameters, []string{"local"})...),
		newRoute("cat.snapshots", "GET", "/_cat/snapshots /_cat/snapshots/{repository}", (*request).catSnapshots,
			slices.Concat(monitoring.TableParameters, []string{"ignore_unavailable"})...),
		newPolicyRoute("put_policy", "POST PUT", policyPath, (*request).putPolicy, "if_seq_no", "if_primary_term"),
		newPolicyRoute("get_policy", "GET", policyPath, (*request).getPolicy),
		newPolicyRoute("get_policies", "GET", "/_plugins/_sm/policies", (*request).listPolicies),
		newPolicyRoute("explain_policy", "GET", policyPath+"/_explain", (*request).explainPolicies),
		newPolicyRoute("start_policy", "POST", policyPath+"/_start", func(r *request) error { return r.setPolicyEnabled(true) }),
		newPolicyRoute("stop_policy", "POST", policyPath+"/_stop", func(r *request) error { return r.setPolicyEnabled(false) }),
		newPolicyRoute("delete_policy", "DELETE", policyPath, (*request).deletePolicy),
	}
}

func newRepositoryMissingError(name string) error {
	return rest.NewError(http.StatusNotFound, "repository_missing_exception", "[%s] missing", name)
}

// newSnapshotError formats a reason about the snapshot name in the request's repository.
func (r *request) newSnapshotError(status int, errorType, name, format string, arguments ...any) error {
	return rest.NewError(status, errorType, "[%s:%s] %s", r.repository.Name, name, fmt.Sprintf(format, arguments...))
}

// callRepository asks this node or, from a gateway, any. If the node fails, it repeats the operation on another,
// except for a start, which would then find its own name in use.
func (r *request) callRepository(deadline time.Time, call service.RepositoryRequest) (response *service.RepositoryResponse, err error) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	call.Repository = r.repository.CopyLocation()
	err = timeutil.RetryUntilSuccess(ctx, retryInterval, func(ctx context.Context) (err error) {
		state, node := r.catalog.GetState(), r.catalog.GetNodeID()
		if liveIDs := state.ListLiveNodeIDs(); state.Nodes[node] == nil && len(liveIDs) > 0 {
			node = liveIDs[rand.IntN(len(liveIDs))]
		}
		if response, err = r.catalog.CallRepository(ctx, node, &call); err != nil && call.Operation == service.RepositoryStart {
			return timeutil.StopRetrying(err)
		}
		return err
	})
	switch {
	case err != nil:
		return nil, rest.NewError(http.StatusInternalServerError, "repository_exception", "[%s] the outcome is unknown: %v", r.repository.Name, err)
	case response.IsNameInUse:
		return nil, r.newSnapshotError(http.StatusBadRequest, "invalid_snapshot_name_exception", call.Snapshot.Name, "a snapshot with the same name already exists")
	case response.Failure != "":
		return nil, rest.NewError(http.StatusInternalServerError, "repository_exception", "[%s] %s", r.repository.Name, response.Failure)
	}
	return response, nil
}

// waitForState returns once a state satisfies condition. It fails only if the client disconnects, or if
// the request has a timeout and that expires.
func (r *request) waitForState(condition func(*cluster.State) bool) error {
	ctx, stopWatching := r.WatchDisconnection()
	defer stopWatching()
	for ctx.Err() == nil && (r.GetParameter("timeout") == "" || time.Now().Before(r.GetDeadline())) {
		if _, isSatisfied := r.catalog.WaitForState(time.Now().Add(retryInterval), condition); isSatisfied {
			return nil
		}
	}
	return rest.NewError(http.StatusRequestTimeout, "timeout_exception", "the operation has not completed yet, and continues")
}

func (r *request) newConcurrencyError(name, format string, arguments ...any) error {
	return r.newSnapshotError(http.StatusServiceUnavailable, "concurrent_snapshot_execution_exception", name, format, arguments...)
}

// commitSnapshotChange needs VersionOrderedSnapshots.
func (r *request) commitSnapshotChange(change *protocol.SnapshotChange) error {
	return r.catalog.SendChange(r.Call, r.repository.NewSnapshotChange(change))
}
