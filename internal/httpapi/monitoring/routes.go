// Package monitoring serves the endpoints that describe the cluster: information, health, _cat
// tables, node reports, and the operations on all copies: comparison and force merge.
package monitoring

import (
	"net/http"

	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

const (
	clusterName = "syncset"
	// CompatibleVersion is the OpenSearch version whose API is served. Clients select features by it.
	CompatibleVersion = "3.5.0"
)

type handlers struct {
	catalog *catalog.IndexResolver
}

// NewRoutes returns the monitoring endpoints.
func NewRoutes(indexCatalog *catalog.IndexResolver) []rest.Route {
	h := &handlers{catalog: indexCatalog}
	get := []string{http.MethodGet}
	return append(h.newCatRoutes(), []rest.Route{
		{Name: "info", Methods: []string{http.MethodGet, http.MethodHead}, Paths: []string{"/"}, Role: rest.RoleRead, Handle: h.handleInfo},
		{Name: "options", Methods: []string{http.MethodOptions}, Paths: []string{"/"}, Role: rest.RoleNone, Handle: h.handleOptions},
		{Name: "cluster.health", Methods: get, Paths: []string{"/_cluster/health", "/_cluster/health/{index}"}, Role: rest.RoleRead,
			Parameters: []string{
				"level", "local", "timeout", "cluster_manager_timeout", "master_timeout", "expand_wildcards", "wait_for_status", "wait_for_nodes",
				"wait_for_active_shards", "wait_for_events", "wait_for_no_relocating_shards", "wait_for_no_initializing_shards",
			}, Handle: h.handleHealth},
		{Name: "nodes.info", Methods: get, Paths: []string{"/_nodes", "/_nodes/{first}", "/_nodes/{first}/{metrics}"}, Role: rest.RoleRead,
			Parameters: []string{"timeout", "flat_settings"}, Handle: h.handleNodesInfo},
		{Name: "syncset.nodes", Methods: get, Paths: []string{"/_syncset/nodes"}, Role: rest.RoleAdmin,
			Parameters: []string{"local"}, Handle: h.handleNodeReports},
		{Name: "syncset.verify", Methods: []string{http.MethodPost}, Paths: []string{"/_syncset/verify", "/_syncset/verify/{index}"}, Role: rest.RoleAdmin,
			Parameters: []string{"timeout"}, Handle: h.handleVerify},
		{Name: "indices.forcemerge", Methods: []string{http.MethodPost}, Paths: []string{"/_forcemerge", "/{index}/_forcemerge"}, Role: rest.RoleAdmin,
			Parameters: append([]string{"timeout", "flush", "max_num_segments", "only_expunge_deletes"}, catalog.ExpansionParameters...), Handle: h.handleForceMerge},
	}...)
}
