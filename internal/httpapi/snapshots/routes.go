// Package snapshots serves OpenSearch's _snapshot API. It changes the cluster state itself, and lets a node
// access the repository, so it also works in a gateway.
package snapshots

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/jsonvalue"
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
	catalog *catalog.Catalog
	state   *cluster.State
	// repository is the one that the path names, for routes that use exactly one.
	repository *protocol.Repository
}

// NewRoutes returns the _snapshot endpoints.
func NewRoutes(indexCatalog *catalog.Catalog) []rest.Route {
	newRoute := func(name, methods, paths string, handle func(*request) error, parameters ...string) rest.Route {
		return rest.Route{
			Name: "snapshot." + name, Methods: strings.Fields(methods), Paths: strings.Fields(paths), Role: rest.RoleAdmin,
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
	const repositoryPath, snapshotPath = "/_snapshot/{repository}", "/_snapshot/{repository}/{snapshot}"
	return []rest.Route{
		newRoute("create_repository", "PUT POST", "/_snapshot/{name}", (*request).putRepository, "verify"),
		newRoute("get_repository", "GET", "/_snapshot /_snapshot/{name}", (*request).getRepositories, "local"),
		newRoute("delete_repository", "DELETE", "/_snapshot/{name}", (*request).deleteRepository),
		newRoute("verify_repository", "POST", repositoryPath+"/_verify", (*request).verifyRepository),
		newRoute("cleanup_repository", "POST", repositoryPath+"/_cleanup", (*request).cleanUpRepository),
		newRoute("create", "PUT POST", snapshotPath, (*request).createSnapshot, "wait_for_completion"),
		newRoute("get", "GET", snapshotPath, (*request).getSnapshots, "ignore_unavailable", "verbose"),
		newRoute("status", "GET", "/_snapshot/_status "+repositoryPath+"/_status "+snapshotPath+"/_status", (*request).getStatuses, "ignore_unavailable"),
		newRoute("delete", "DELETE", snapshotPath, (*request).deleteSnapshots),
		newRoute("restore", "POST", snapshotPath+"/_restore", (*request).restoreSnapshot, "wait_for_completion"),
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

// waitForState returns the first state that satisfies condition. It fails only if the client disconnects, or if
// the request has a timeout and that expires.
func (r *request) waitForState(condition func(*cluster.State) bool) (*cluster.State, error) {
	ctx, stopWatching := r.WatchDisconnection()
	defer stopWatching()
	for ctx.Err() == nil && (r.GetParameter("timeout") == "" || time.Now().Before(r.GetDeadline())) {
		if state, isSatisfied := r.catalog.WaitForState(time.Now().Add(retryInterval), condition); isSatisfied {
			return state, nil
		}
	}
	return nil, rest.NewError(http.StatusRequestTimeout, "timeout_exception", "the operation has not completed yet, and continues")
}

// decodeBody stores the members of the body in the fields with their names, and refuses any other member.
func (r *request) decodeBody(fields map[string]any) error {
	body, err := r.ParseBody()
	for key, value := range body.ForEach {
		var isValid bool
		switch field := fields[key.Str].(type) {
		case *gjson.Result:
			*field, isValid = value, value.IsObject()
		case *string:
			*field, isValid = value.Str, value.Type == gjson.String
		case *bool:
			isValid = value.String() != "null" && json.Unmarshal([]byte(value.String()), field) == nil
		case *[]string:
			var texts []string
			texts, isValid = jsonvalue.GetScalarTexts(value)
			*field = rest.SplitList(strings.ReplaceAll(strings.Join(texts, ","), " ", ""))
		default:
			return rest.NewUnsupportedError("member [%s] in the body of [%s]", key.Str, r.Route.Name)
		}
		if !isValid {
			return rest.NewArgumentError("member [%s] has the invalid value [%s]", key.Str, value.Raw)
		}
	}
	return cmp.Or(err, r.GetParameterError())
}

// selectByName returns the records that match terms: names, patterns and -exclusions. Without terms it returns
// all. missingName is the first name that no record has.
func selectByName[Record any](records []Record, getName func(Record) string, terms []string) (selected []Record, missingName string) {
	for _, term := range terms {
		name := strings.TrimPrefix(term, "-")
		if missingName == "" && name != "_all" && !strings.Contains(name, "*") && !slices.ContainsFunc(records, func(record Record) bool { return getName(record) == name }) {
			missingName = name
		}
	}
	return slices.DeleteFunc(slices.Clone(records), func(record Record) bool {
		isSelected := len(terms) == 0 || strings.HasPrefix(terms[0], "-")
		for _, term := range terms {
			if pattern, isExclusion := strings.CutPrefix(term, "-"); pattern == "_all" || catalog.MatchPattern(pattern, getName(record)) {
				isSelected = !isExclusion
			}
		}
		return !isSelected
	}), missingName
}
