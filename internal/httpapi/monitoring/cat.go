package monitoring

import (
	"net"
	"net/http"
	"slices"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

// catQuery is the input of one _cat table.
type catQuery struct {
	call    *rest.Call
	view    *cluster.Observation
	state   *cluster.State
	indices []*protocol.Index
}

func (h *handlers) newCatRoutes() []rest.Route {
	newRoute := func(name string, takesIndices bool, columnList string, listRows func(catQuery) ([]row, error), parameters ...string) rest.Route {
		paths := []string{"/_cat/" + name}
		if takesIndices {
			paths = append(paths, "/_cat/"+name+"/{index}")
		}
		return rest.Route{
			Name: "cat." + name, Methods: []string{http.MethodGet}, Paths: paths, Role: rest.RoleRead,
			Parameters: slices.Concat(parameters, TableParameters, []string{"local", "cluster_manager_timeout", "master_timeout"}),
			Handle: func(call *rest.Call) (err error) {
				query := catQuery{call: call, view: h.catalog.ObserveCluster(call.GetBool("local", false))}
				if query.state, query.indices, err = h.catalog.ResolveIndices(call); err != nil {
					return err
				}
				if query.view.HasLeader {
					query.view.State = query.state
				}
				query.state = query.view.State
				rows, err := listRows(query)
				if err != nil {
					return err
				}
				return WriteTable(call, columnList, rows)
			},
		}
	}
	const leaderColumns = "id host|h ip node|n"
	return []rest.Route{
		newRoute("health", false, "epoch|t timestamp|ts cluster|cl status|st node.total|nt node.data|nd discovered_cluster_manager|dcm shards|sh pri|p "+
			"relo|r init|i unassign|u pending_tasks|pt max_task_wait_time|mtwt active_shards_percent|asp", h.listHealthRows),
		newRoute("nodes", false, "ip|i node.role|r|role cluster_manager|m name|n rack ram.current|rc disk.avail|d|disk copies "+
			"?id|nodeId ?http_address|http ?version|v", h.listNodeRows, "full_id"),
		newRoute("indices", true, "health|h status|s index|i|idx uuid|id pri|p rep|r docs.count|dc docs.deleted|dd store.size|ss pri.store.size "+
			"?creation.date|cd", h.listIndexRows, "health", "expand_wildcards"),
		newRoute("shards", true, "index|i|idx shard|s|sh prirep|p|pr state|st docs|d|dc store|sto ip node|n "+
			"?id ?rack ?primary_term ?in_sync ?log_copy", h.listShardRows),
		newRoute("recovery", true, "index|i|idx shard|s|sh type|ty stage|st source_host|shost source_node|snode target_host|thost target_node|tnode "+
			"operations_behind", h.listRecoveryRows, "active_only", "detailed"),
		newRoute("cluster_manager", false, leaderColumns, h.listLeaderRows),
		newRoute("master", false, leaderColumns, h.listLeaderRows),
	}
}

func (h *handlers) listHealthRows(query catQuery) ([]row, error) {
	now, counts, nodeCount := time.Now().UTC(), summarizeHealth(query.call, query.view, query.indices), len(getLiveNodes(query.state))
	return []row{{
		now.Unix(), now.Format(time.TimeOnly), clusterName, counts.health.String(), nodeCount, nodeCount, query.view.HasLeader,
		counts.ActiveCount, counts.ActivePrimaryCount, counts.RelocatingCount, counts.InitializingCount, counts.UnassignedCount,
		0, "-", counts.formatActivePercentage() + "%",
	}}, nil
}

func (h *handlers) listNodeRows(query catQuery) (rows []row, _ error) {
	nodes := getLiveNodes(query.state)
	reports := catalog.QueryNodes(query.state.ListLiveNodeIDs(), h.catalog.GetNodeReport)
	for _, node := range nodes {
		statistics := row{nil, nil, nil}
		if report := reports[node.Id]; report != nil {
			statistics = row{byteSize(report.ResidentBytes), byteSize(report.DiskFreeBytes), len(report.Copies)}
		}
		rows = append(rows, slices.Concat(row{getNodeHost(node), "di", "-", node.Name, node.Rack}, statistics,
			row{formatNodeID(node.Id), getHTTPAddress(node), CompatibleVersion}))
	}
	return rows, nil
}

// collectCopyReports asks no node if the h parameter selects none of the columns that need them.
func (h *handlers) collectCopyReports(query catQuery) map[protocol.CopyID]*service.CopyReport {
	headings := slices.Concat(query.call.GetList("h"), query.call.GetList("s"))
	if query.call.GetParameter("h") != "" && !slices.ContainsFunc(headings, func(heading string) bool {
		return !slices.Contains([]string{"index", "shard", "prirep", "state", "ip", "node", "health", "status", "uuid", "pri", "rep"}, heading)
	}) {
		return nil
	}
	copyReports := map[protocol.CopyID]*service.CopyReport{}
	for nodeID, report := range catalog.QueryNodes(query.state.ListLiveNodeIDs(), h.catalog.GetNodeReport) {
		for i, stored := range report.Copies {
			if query.state.GetShard(stored.Shard).IsCopyListed(stored.Copy, nodeID) {
				copyReports[stored.Copy] = &report.Copies[i]
			}
		}
	}
	return copyReports
}

// hasStatistics reports whether report counts the shard's documents. A copy that is damaged or waits for a restore
// would report zero.
func hasStatistics(shard *protocol.Shard, report *service.CopyReport) bool {
	return report != nil && !report.IsDamaged && !shard.IsRestoring
}

func (h *handlers) listIndexRows(query catQuery) (rows []row, _ error) {
	reports, selectedHealth := h.collectCopyReports(query), query.call.GetChoice("health", "green", "yellow", "red")
	for _, index := range query.indices {
		var (
			health                 cluster.Health
			documentCount          uint64
			totalSize, primarySize byteSize
			isComplete             = true
		)
		for _, shard := range catalog.IterateShards(query.state, index) {
			health = max(health, query.view.GetShardHealth(shard))
			isComplete = isComplete && hasStatistics(shard, reports[shard.PrimaryCopyId])
			for _, member := range shard.InSync {
				if report := reports[member.Id]; report != nil {
					if totalSize += byteSize(report.SizeBytes); member.Id == shard.PrimaryCopyId {
						documentCount, primarySize = documentCount+report.DocumentCount, primarySize+byteSize(report.SizeBytes)
					}
				}
			}
		}
		statistics := row{nil, nil, nil, nil}
		if isComplete {
			statistics = row{documentCount, 0, totalSize, primarySize}
		}
		status := "open"
		if index.Deletion != nil {
			health, status = cluster.HealthRed, "deleting"
		}
		if selectedHealth == "" || selectedHealth == health.String() {
			rows = append(rows, slices.Concat(row{health.String(), status, index.Name, index.Uuid, index.Settings.ShardCount, index.Settings.ReplicaCount},
				statistics, row{index.CreationTimeMs}))
		}
	}
	return rows, nil
}

func (h *handlers) listShardRows(query catQuery) (rows []row, _ error) {
	reports, state := h.collectCopyReports(query), query.state
	if query.view.HasLeader {
		state = h.catalog.GetState() // The reports can take catalog.NodeQueryTimeout.
	}
	for _, index := range query.indices {
		for number, shard := range catalog.IterateShards(state, index) {
			for _, listed := range listCopies(state, shard) {
				role, statistics, location := "r", row{nil, nil}, row{nil, nil, nil, nil}
				if listed.isPrimary {
					role = "p"
				}
				if report := reports[listed.id]; hasStatistics(shard, report) {
					statistics = row{report.DocumentCount, byteSize(report.SizeBytes)}
				}
				if node := listed.node; node != nil {
					location = row{getNodeHost(node), node.Name, formatNodeID(node.Id), node.Rack}
				}
				rows = append(rows, slices.Concat(row{index.Name, number, role, listed.state}, statistics, location,
					row{shard.PrimaryTerm, shard.FindMember(listed.id) != nil, listed.isLogCopy}))
			}
		}
	}
	return rows, nil
}

// listRecoveryRows lists the copies that are catching up. Completed recoveries are not recorded.
func (h *handlers) listRecoveryRows(query catQuery) (rows []row, _ error) {
	reports := h.collectCopyReports(query)
	for _, index := range query.indices {
		for number, shard := range catalog.IterateShards(query.state, index) {
			copies := listCopies(query.state, shard)
			for _, target := range copies[1:] {
				if target.state != copyInitializing || target.isLogCopy {
					continue
				}
				stage, lag := "init", any(nil)
				if source, report := reports[copies[0].id], reports[target.id]; report != nil && report.IsInstalling {
					stage = "index"
				} else if report != nil && source != nil {
					stage, lag = "translog", source.LastSeqNo-min(source.LastSeqNo, report.LastSeqNo)
				}
				rows = append(rows, row{
					index.Name, number, "peer", stage, getNodeHost(copies[0].node), copies[0].node.GetName(), getNodeHost(target.node), target.node.Name, lag,
				})
			}
		}
	}
	return rows, nil
}

func (h *handlers) listLeaderRows(catQuery) ([]row, error) {
	for _, controller := range h.getControllers() {
		if controller.IsLeader {
			host, _, _ := net.SplitHostPort(controller.Address)
			return []row{{controller.Name, host, host, controller.Name}}, nil
		}
	}
	return nil, rest.NewNoControlPlaneError("no controller is known to lead")
}
