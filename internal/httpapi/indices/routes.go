// Package indices serves the endpoints that manage indices, their templates and cluster settings.
package indices

import (
	"net/http"
	"slices"

	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

type handlers struct {
	catalog *catalog.IndexResolver
}

// NewRoutes returns the index, template and settings endpoints.
func NewRoutes(indexCatalog *catalog.IndexResolver) []rest.Route {
	h := &handlers{catalog: indexCatalog}
	var (
		get, put, remove = []string{http.MethodGet}, []string{http.MethodPut}, []string{http.MethodDelete}
		getOrHead        = []string{http.MethodGet, http.MethodHead}

		timeouts = []string{"timeout", "cluster_manager_timeout", "master_timeout"}
		change   = slices.Concat(timeouts, catalog.ExpansionParameters)
		display  = []string{"local", "flat_settings", "include_defaults"}
		describe = slices.Concat(change, display)
	)
	return append([]rest.Route{
		{Name: "indices.create", Methods: put, Paths: []string{"/{index}"}, Role: rest.RoleAdmin, AuthorizesIndices: true,
			Parameters: slices.Concat(timeouts, []string{"wait_for_active_shards"}), MaxBodySize: rest.MaxQueryBodySize, AuthorizeURL: rest.AuthorizeIndexVariable, Handle: h.handleCreate},
		{Name: "indices.delete", Methods: remove, Paths: []string{"/{index}"}, Role: rest.RoleAdmin, AuthorizesIndices: true,
			Parameters: change, Handle: h.handleDelete},
		{Name: "indices.get", Methods: getOrHead, Paths: []string{"/{index}"}, Role: rest.RoleRead, AuthorizesIndices: true,
			Parameters: describe, Handle: h.newDescriptionHandler(describeIndex)},
		{Name: "indices.get_mapping", Methods: get, Paths: []string{"/_mapping", "/{index}/_mapping"}, Role: rest.RoleRead, AuthorizesIndices: true,
			Parameters: describe, Handle: h.newDescriptionHandler(describeMappings)},
		{Name: "indices.put_mapping", Methods: []string{http.MethodPut, http.MethodPost}, Paths: []string{"/{index}/_mapping"}, Role: rest.RoleAdmin,
			AuthorizesIndices: true, Parameters: change, MaxBodySize: rest.MaxQueryBodySize, AuthorizeURL: h.catalog.AuthorizeExpression, Handle: h.handlePutMapping},
		{Name: "indices.get_settings", Methods: get, Paths: []string{"/_settings", "/_settings/{name}", "/{index}/_settings", "/{index}/_settings/{name}"},
			Role: rest.RoleRead, AuthorizesIndices: true, Parameters: describe, Handle: h.newDescriptionHandler(describeSettings)},
		{Name: "indices.put_settings", Methods: put, Paths: []string{"/_settings", "/{index}/_settings"}, Role: rest.RoleAdmin, AuthorizesIndices: true,
			Parameters: slices.Concat(change, []string{"preserve_existing", "flat_settings"}), MaxBodySize: rest.MaxQueryBodySize, AuthorizeURL: h.catalog.AuthorizeExpression, Handle: h.handlePutSettings},
		{Name: "indices.add_block", Methods: put, Paths: []string{"/{index}/_block/{block}"}, Role: rest.RoleAdmin, AuthorizesIndices: true,
			Parameters: change, Handle: h.handleAddBlock},
		{Name: "indices.refresh", Methods: []string{http.MethodGet, http.MethodPost}, Paths: []string{"/_refresh", "/{index}/_refresh"},
			Role: rest.RoleRead, AuthorizesIndices: true, Parameters: catalog.ExpansionParameters, Handle: h.handleRefresh},

		{Name: "indices.put_index_template", Methods: []string{http.MethodPut, http.MethodPost}, Paths: []string{"/_index_template/{name}"}, Role: rest.RoleAdmin,
			Parameters: slices.Concat(timeouts, []string{"create", "cause"}), MaxBodySize: rest.MaxQueryBodySize, Handle: h.handlePutTemplate},
		{Name: "indices.get_index_template", Methods: getOrHead, Paths: []string{"/_index_template", "/_index_template/{name}"}, Role: rest.RoleAdmin,
			Parameters: slices.Concat(timeouts, display), Handle: h.handleGetTemplates},
		{Name: "indices.delete_index_template", Methods: remove, Paths: []string{"/_index_template/{name}"}, Role: rest.RoleAdmin,
			Parameters: timeouts, Handle: h.handleDeleteTemplates},

		{Name: "cluster.state", Methods: get, Paths: []string{"/_cluster/state/metadata", "/_cluster/state/metadata/{index}"}, Role: rest.RoleRead,
			AuthorizesIndices: true, Parameters: slices.Concat(change, []string{"local", "flat_settings"}), Handle: h.handleGetMetadata},
		{Name: "cluster.get_settings", Methods: get, Paths: []string{"/_cluster/settings"}, Role: rest.RoleAdmin,
			Parameters: slices.Concat(timeouts, display), Handle: h.handleGetClusterSettings},
		{Name: "cluster.put_settings", Methods: put, Paths: []string{"/_cluster/settings"}, Role: rest.RoleAdmin,
			Parameters: slices.Concat(timeouts, []string{"flat_settings"}), MaxBodySize: rest.MaxQueryBodySize, Handle: h.handlePutClusterSettings},
	}, h.newAliasRoutes(timeouts)...)
}
