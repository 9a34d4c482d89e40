package snapshots

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"

	"google.golang.org/protobuf/proto"

	"syncset/internal/backup/repository"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

// maxSettingsSize bounds the JSON of a repository's settings, which the cluster state holds.
const maxSettingsSize = 8 << 10

func (r *request) putRepository() (err error) {
	r.repository = &protocol.Repository{Name: r.GetVariable("name")}
	settings, isVerified := gjson.Parse("{}"), r.GetBool("verify", true)
	if err := r.decodeBody(bodyFields{"type": &r.repository.Type, "settings": &settings, "verify": &isVerified}); err != nil {
		return err
	} else if len(settings.Raw) > maxSettingsSize {
		return rest.NewArgumentError("[settings] has %d bytes, expected at most %d", len(settings.Raw), maxSettingsSize)
	} else if err := validateName("repository_exception", r.repository.Name); err != nil {
		return err
	}
	if r.repository.Settings, err = catalog.FlattenSettings(settings); err != nil {
		return err
	} else if _, err := repository.ParseSettings(r.repository); err != nil {
		return rest.NewError(http.StatusBadRequest, "repository_exception", "[%s] %v", r.repository.Name, err)
	}
	// A change of the rates alone must work while the store throttles its requests, or a node fails.
	stored := r.state.Repositories[r.repository.Name]
	changesOnlyRates := stored.HasLocation(r.repository) && !stored.HasDefinition(r.repository)
	if isVerified && !changesOnlyRates {
		if _, err := r.callRepository(r.GetDeadline(), service.RepositoryRequest{Operation: service.RepositoryVerify}); err != nil {
			return rest.NewError(http.StatusBadRequest, "repository_verification_exception", "%s", rest.ToError(err).Reason)
		}
	}
	return r.replaceRepository(r.repository.Name, r.repository)
}

func validateName(errorType, name string) error {
	if namePattern.MatchString(name) {
		return nil
	}
	return rest.NewError(http.StatusBadRequest, errorType,
		`name [%s] must have 1 to 255 characters, no whitespace and none of \/*?"<>|,#, and must not start with _ or -`, name)
}

// deleteRepository leaves the snapshots in the location.
func (r *request) deleteRepository() error {
	return r.replaceRepository(r.GetVariable("name"), nil)
}

// replaceRepository keeps the policies, the latest failure and an unfinished cleanup. It abandons a deletion that keeps
// failing only if the repository leaves its location.
func (r *request) replaceRepository(name string, definition *protocol.Repository) error {
	var expected *protocol.Repository
	err := r.catalog.CommitConditionalChange(r.Call, func(state *cluster.State) (*protocol.AdminRequest, error) {
		expected = state.Repositories[name]
		var conflict string
		keepsDeletions := len(expected.GetDeletingIds()) > 0 && definition != nil && repository.GetLocationSetting(expected) == repository.GetLocationSetting(definition)
		switch {
		case expected == nil && definition == nil:
			return nil, newRepositoryMissingError(name)
		case expected.HasDefinition(definition):
			return &protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStateVersion{GetStateVersion: true}}, nil
		case expected.HasLocation(definition):
			replacement := proto.CloneOf(expected)
			replacement.Settings = definition.Settings
			return protocol.NewRepositoryChange(expected, replacement), nil
		case len(expected.GetTasks()) > 0:
			conflict = "a snapshot runs"
		case len(expected.GetDeletingIds()) > 0 && expected.Listing.GetFailure() == "", keepsDeletions && requireWritable(definition) != nil:
			conflict = "a snapshot is being deleted"
		case len(expected.GetPolicies()) > 0 && (definition == nil || requireWritable(definition) != nil):
			conflict = "policy [" + expected.Policies[0].Name + "] writes to it"
		case definition == nil:
			return protocol.NewRepositoryChange(expected, nil), nil
		default:
			replacement := definition.CopyLocation()
			replacement.Policies = expected.GetPolicies()
			if requireWritable(definition) == nil {
				replacement.FailedTask, replacement.Cleanup = expected.GetFailedTask(), expected.GetCleanup()
				replacement.EarlierFailedTasks = expected.GetEarlierFailedTasks()
			}
			if keepsDeletions {
				replacement.DeletingIds, replacement.Listing = expected.DeletingIds, expected.Listing
			}
			return protocol.NewRepositoryChange(expected, replacement), nil
		}
		return nil, rest.NewError(http.StatusConflict, "repository_exception", "[%s] cannot be changed while %s", name, conflict)
	})
	if err == nil && expected != nil {
		r.forgetUnusedLocation(expected)
	}
	return cmp.Or(err, r.WriteAcknowledged())
}

// forgetUnusedLocation lets the location of previous be registered as an empty one, once no repository has it.
func (r *request) forgetUnusedLocation(previous *protocol.Repository) {
	state, setting := r.catalog.GetState(), repository.GetLocationSetting(previous)
	for _, record := range state.Repositories {
		if repository.GetLocationSetting(record) == setting {
			return
		}
	}
	if state.Settings[setting] != "" {
		_, _ = r.catalog.SendAdminRequest(r.GetDeadline(), newSettingsChange(map[string]string{setting: ""})) // Otherwise the check stays in force.
	}
}

func (r *request) getRepositories() error {
	selected, missingName := service.SelectByName(slices.Collect(maps.Values(r.state.Repositories)), (*protocol.Repository).GetName, rest.SplitList(r.GetVariable("name")))
	if missingName != "" {
		return newRepositoryMissingError(missingName)
	}
	response := map[string]any{}
	for _, definition := range selected {
		response[definition.Name] = map[string]any{"type": definition.Type, "settings": definition.Settings}
	}
	return r.WriteJSON(response)
}

func (r *request) verifyRepository() error {
	nodes := map[string]any{}
	for _, id := range r.state.ListLiveNodeIDs() {
		nodes[strconv.FormatUint(id, 16)] = map[string]string{"name": r.state.Nodes[id].Name}
	}
	_, err := r.callRepository(r.GetDeadline(), service.RepositoryRequest{Operation: service.RepositoryVerify})
	return cmp.Or(err, r.WriteJSON(map[string]any{"nodes": nodes}))
}

// requireWritable has the status of OpenSearch.
func requireWritable(definition *protocol.Repository) error {
	if settings, _ := repository.ParseSettings(definition); settings.IsReadOnly {
		return rest.NewError(http.StatusInternalServerError, "repository_exception", "[%s] the repository is read-only", definition.Name)
	}
	return nil
}
