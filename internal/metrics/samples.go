package metrics

import (
	"cmp"
	"context"
	"encoding/json"
	"strconv"

	"syncset/internal/background"
	"syncset/internal/certificates"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/resources"
	"syncset/internal/service"
	"syncset/internal/version"
)

func convertToNumber(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func (e *Exporter) collectRecorded(w sampleWriter) {
	const requestHelp, operationHelp = "Latency of client requests, including forwarding and retries.", "Client operations that this node received."
	recorder := e.options.Recorder
	writeCount, readCount := recorder.GetOperationCounts()
	w.writeHistogram("request_duration_seconds", requestHelp, &recorder.writeLatency, "kind", "write")
	w.writeHistogram("request_duration_seconds", requestHelp, &recorder.readLatency, "kind", "read")
	w.writeCounter("operations_total", operationHelp, writeCount, "kind", "write")
	w.writeCounter("operations_total", operationHelp, readCount, "kind", "read")
	outcomes := recorder.GetOutcomes()
	for kind, counts := range map[string]service.OutcomeCounts{"write": outcomes.Writes, "read": outcomes.Reads} {
		w.writeCounter("operations_succeeded_total", "Acknowledged writes and answered reads.", counts.SucceededCount, "kind", kind)
		w.writeCounter("operations_failed_total", "Client operations with status 429 or 5xx, including _bulk items.", counts.FailedCount, "kind", kind)
	}
	w.writeHistogram("fsync_duration_seconds", "Latency of the log's group commits.", &recorder.fsyncLatency)
	w.writeCounter("query_evaluations_total", "Routing values on which this node's primaries evaluated a filter, sort or aggregation.", recorder.queryCount.Load())
	w.writeCounter("query_malformed_values_total", "Values that those evaluations treated as missing, because they do not fit the mapped type.", recorder.malformedValueCount.Load())
	for purpose := range resources.IOPurposeCount {
		w.writeCounter("io_bytes_total", "Bytes that this node wrote to its disk, read or sent for rebuilds, or uploaded for backups.", purpose.GetTotalSize(), "purpose", purpose.String())
	}
	w.writeGauge("background_limit_bytes_per_second", "The limit that the latency of writes sets for background jobs, or +Inf.", background.GetRateLimit())
	w.writeGauge("build_info", "Always 1.", 1, "version", version.Get())
	if e.options.TLS != nil {
		expiry := certificates.GetExpiryTime(e.options.TLS)
		w.writeGauge("certificate_expiry_timestamp_seconds", "When this node's certificate or its CA expires.", float64(expiry.Unix()))
	}
}

func collectNodeReport(w sampleWriter, report *service.NodeReport) {
	var primaryCount, damagedCount, installingCount, pendingCount, maxPendingSeconds, maxResyncSeconds, maxLag, documentCount, sizeBytes, unindexedBytes float64
	for _, copyReport := range report.Copies {
		primaryCount += convertToNumber(copyReport.IsPrimary)
		damagedCount += convertToNumber(copyReport.IsDamaged)
		installingCount += convertToNumber(copyReport.IsInstalling)
		pendingCount += convertToNumber(copyReport.PendingRemovalSeconds > 0)
		maxPendingSeconds = max(maxPendingSeconds, copyReport.PendingRemovalSeconds)
		maxResyncSeconds = max(maxResyncSeconds, copyReport.ResyncSeconds)
		maxLag = max(maxLag, float64(copyReport.LastSeqNo)-float64(copyReport.AppliedSeqNo))
		documentCount += float64(copyReport.DocumentCount)
		sizeBytes += float64(copyReport.SizeBytes)
		unindexedBytes += float64(copyReport.UnindexedBytes)
	}
	w.writeGauge("copies", "Shard copies on this node.", float64(len(report.Copies)))
	w.writeGauge("primaries", "Primaries on this node.", primaryCount)
	w.writeGauge("damaged_copies", "Copies on this node whose stored data is corrupt.", damagedCount)
	w.writeGauge("pending_removals", "Primaries on this node that wait for the removal of a replica.", pendingCount)
	w.writeGauge("pending_removal_age_seconds", "Age of the oldest pending removal on this node.", maxPendingSeconds)
	w.writeGauge("resync_seconds", "Longest time that a current primary on this node took to re-sync its members after its promotion.", maxResyncSeconds)
	w.writeGauge("checkpoint_lag_operations", "Largest number of logged and not yet applied operations of a copy on this node.", maxLag)
	w.writeGauge("documents", "Documents in the copies on this node.", documentCount)
	w.writeGauge("stored_bytes", "Size of the copies on this node.", sizeBytes)
	w.writeGauge("unindexed_bytes", "Uncompressed documents on this node that await the build of a secondary index.", unindexedBytes)
	w.writeCounter("indexed_malformed_values_total", "Values that this node's copies left out of secondary indexes, because they do not fit the mapped type.", report.MalformedIndexedValueCount)
	w.writeGauge("tables", "Table files of the copies on this node.", float64(report.Tables.Count))
	w.writeGauge("open_tables_limit", "Tables that this node can keep open within its descriptor limit.", float64(report.Tables.MaxOpenCount))
	w.writeGauge("routing_filter_bytes", "Size of the routing filters of the copies on this node.", float64(report.Tables.RoutingFilterBytes))
	w.writeGauge("routing_filter_limit_bytes", "Size of the routing filters that fit into this node's memory budget.", float64(report.Tables.MaxRoutingFilterBytes))
	w.writeGauge("loaded_filter_bytes", "Size of the routing and key filters that are in memory.", float64(report.Tables.LoadedFilterBytes))
	w.writeGauge("recovery_installing_copies", "Copies on this node that are receiving a snapshot.", installingCount)
	w.writeCounter("recovery_sent_snapshots_total", "Snapshots that this node sent.", report.SnapshotsSent)
	w.writeCounter("recovery_sent_bytes_total", "Snapshot bytes that this node sent.", report.SnapshotBytes)
	w.writeGauge("quarantine_bytes", "Size of the discarded log entries that this node keeps.", float64(report.Quarantine.SizeBytes))
	w.writeGauge("quarantine_unproven_writes", "Discarded writes on this node that were acknowledged if two disks were old.", float64(report.Quarantine.UnprovenWriteCount))
	w.writeGauge("disk_free_bytes", "Free space in the data directory.", float64(report.DiskFreeBytes))
	w.writeGauge("disk_full", "1 while free space is below the watermark.", convertToNumber(report.IsDiskFull))
}

func collectState(w sampleWriter, state *cluster.Observation) {
	var healthCounts [cluster.HealthRed + 1]float64
	var recoveringCount, belowMinimumCount, withLogCopiesCount float64
	countsBySetSize := map[int]float64{}
	for shard := range state.IterateShards {
		healthCounts[state.GetShardHealth(shard)]++
		countsBySetSize[len(shard.InSync)]++
		recoveringCount += float64(len(shard.Recovering))
		withLogCopiesCount += convertToNumber(shard.UsesLogCopies())
		belowMinimumCount += convertToNumber(!state.IsShardWritable(shard))
	}
	for health, count := range healthCounts {
		w.writeGauge("cluster_shards", "Shards by health.", count, "health", cluster.Health(health).String())
	}
	for size, count := range countsBySetSize {
		w.writeGauge("cluster_in_sync_sets", "Shards by the size of their in-sync set.", count, "size", strconv.Itoa(size))
	}
	w.writeGauge("cluster_shards_below_min_in_sync", "Shards that refuse writes: without a primary, min_in_sync_copies started copies or disk space.", belowMinimumCount)
	w.writeGauge("cluster_shards_with_log_copies", "Shards with fewer complete copies than min_in_sync_copies, which log copies make up for.", withLogCopiesCount)
	w.writeGauge("cluster_recovering_copies", "Copies that are catching up or waiting for their node.", recoveringCount)
	w.writeGauge("cluster_state_version", "Version of the cluster state that this node has.", float64(state.Version))

	countsByRack := map[string]struct{ up, down float64 }{}
	for _, node := range state.Nodes {
		if !node.IsReplaced {
			counts := countsByRack[node.Rack]
			counts.up, counts.down = counts.up+convertToNumber(node.IsAlive), counts.down+convertToNumber(!node.IsAlive)
			countsByRack[node.Rack] = counts
		}
		if node.Slowness != nil && node.IsAlive {
			w.writeGauge("cluster_node_slow", "1 for each node that is much slower than its peers.", 1, "node", node.Name, "evidence", cluster.DescribeSlowness(node.Slowness))
		}
	}
	for rack, counts := range countsByRack {
		const help = "Nodes by rack and liveness."
		w.writeGauge("cluster_nodes", help, counts.up, "rack", rack, "state", "up")
		w.writeGauge("cluster_nodes", help, counts.down, "rack", rack, "state", "down")
	}
}

// collectPromotions accumulates the increases of primary terms, so that deleting an index does not
// lower the counter.
func (e *Exporter) collectPromotions(w sampleWriter, state *cluster.State) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	terms := map[protocol.ShardID]uint64{}
	for shard := range state.IterateShards {
		previousTerm := max(e.primaryTerms[shard.Id], 1)
		terms[shard.Id] = max(shard.PrimaryTerm, previousTerm)
		e.promotionCount += terms[shard.Id] - previousTerm
	}
	e.primaryTerms = terms
	w.writeCounter("cluster_promotions_total", "Promotions in the whole cluster, including planned handoffs.", e.promotionCount)
}

// collectControlPlane asks for the controllers' health only on the live node with the lowest id, so
// that the leader's load does not grow with the number of scraped nodes.
func (e *Exporter) collectControlPlane(w sampleWriter, state *cluster.State) {
	backend := e.options.Backend
	isConnected := backend.GetLeaderName() != ""
	for id, node := range state.Nodes {
		if !isConnected || node.IsAlive && id < backend.GetNodeID() {
			return
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
	defer cancel()
	// After an error there are no controllers to report.
	response, _ := backend.ExecuteAdmin(ctx, &protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStatus{GetStatus: true}})
	if response != nil {
		w.writeGauge("cluster_gateways", "Gateways that are connected to the leader. One node exports this.", float64(len(response.Status.GetGateways())))
	}
	collectGatewayExpiryTimes(w, response.GetStatus().GetGateways())
	isHealthyByName := map[string]bool{} // A replaced controller briefly appears twice.
	expiryTimes := map[string]int64{}
	for _, controller := range response.GetStatus().GetControllers() {
		expiryTimes[controller.Name] = max(expiryTimes[controller.Name], controller.CertificateExpiryTime)
		isHealthyByName[controller.Name] = isHealthyByName[controller.Name] || controller.Problem == ""
	}
	for name, isHealthy := range isHealthyByName {
		w.writeGauge("cluster_controller_healthy", "1 for a healthy controller. One node exports this.", convertToNumber(isHealthy), "controller", name)
		if expiryTime := expiryTimes[name]; expiryTime > 0 {
			w.writeGauge("cluster_controller_certificate_expiry_timestamp_seconds", "When a controller's certificate or its CA expires.", float64(expiryTime), "controller", name)
		}
	}
}

// collectGatewayExpiryTimes covers gateways that listen only on loopback, and so cannot be scraped.
func collectGatewayExpiryTimes(w sampleWriter, gateways []*protocol.GatewayInfo) {
	earliestTimes := map[string]int64{} // Gateways can share a name.
	for _, gateway := range gateways {
		var report service.GatewayReport
		_ = json.Unmarshal(gateway.Report, &report) // An unreadable report has no expiry time.
		if expiryTime := report.CertificateExpiryTime; expiryTime > 0 {
			earliestTimes[gateway.Name] = min(cmp.Or(earliestTimes[gateway.Name], expiryTime), expiryTime)
		}
	}
	for name, expiryTime := range earliestTimes {
		w.writeGauge("cluster_gateway_certificate_expiry_timestamp_seconds", "When a gateway's certificate or its CA expires.", float64(expiryTime), "gateway", name)
	}
}
