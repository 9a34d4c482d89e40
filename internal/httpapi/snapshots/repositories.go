package snapshots

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"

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
	if err := r.decodeBody(map[string]any{"type": &r.repository.Type, "settings": &settings, "verify": &isVerified}); err != nil {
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
	if isVerified {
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

func (r *request) replaceRepository(name string, replacement *protocol.Repository) error {
	return cmp.Or(r.catalog.CommitConditionalChange(r.GetDeadline(), func(state *cluster.State) (*protocol.AdminRequest, error) {
		switch expected := state.Repositories[name]; {
		case expected == nil && replacement == nil:
			return nil, newRepositoryMissingError(name)
		case len(expected.GetTasks()) == 0:
			return protocol.NewRepositoryChange(expected, replacement), nil
		case expected.Type == replacement.GetType() && maps.Equal(expected.Settings, replacement.Settings):
			return protocol.NewRepositoryChange(expected, expected), nil
		}
		return nil, rest.NewError(http.StatusConflict, "repository_exception", "[%s] cannot be changed while a snapshot runs", name)
	}), r.WriteAcknowledged())
}

func (r *request) getRepositories() error {
	selected, missingName := selectByName(slices.Collect(maps.Values(r.state.Repositories)), (*protocol.Repository).GetName, rest.SplitList(r.GetVariable("name")))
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

func (r *request) cleanUpRepository() error {
	response, err := r.callRepository(r.GetDeadline(), service.RepositoryRequest{Operation: service.RepositoryCleanUp})
	if err != nil {
		return err
	}
	return r.WriteJSON(map[string]any{"results": map[string]any{"deleted_bytes": response.Removed.Size, "deleted_blobs": response.Removed.Count}})
}
