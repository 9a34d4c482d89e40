# Prometheus alert rules for one cluster, scraped as job "syncset". Every node exports the
# syncset_cluster_* series. The rules take the median, so that one node with an outdated cluster
# state neither raises nor hides an alert. Runbook entries are in docs/runbook.md.
groups:
  - name: syncset
    rules:
      - alert: SyncsetShardsUnavailable
        expr: quantile(0.5, syncset_cluster_shards{health="red"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have no primary. Run `syncset status`."
      - alert: SyncsetShardsRefuseWrites
        expr: quantile(0.5, syncset_cluster_shards_below_min_in_sync) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards refuse writes. Run `syncset status`."
      - alert: SyncsetOperationsFail
        expr: >
          sum by (kind) (rate(syncset_operations_failed_total[2m]))
          / sum by (kind) (rate(syncset_operations_failed_total[2m]) + rate(syncset_operations_succeeded_total[2m])) > 0.05
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of {{ $labels.kind }} operations are refused or time out. Run `syncset status`."
      - alert: SyncsetNoControlPlane
        expr: avg(syncset_control_plane_connected) < 0.5
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Most nodes have no control-plane leader, so nothing fails over. Runbook: lost controller majority."
      - alert: SyncsetRemovalPending
        expr: syncset_pending_removal_age_seconds > 10
        labels: {severity: page}
        annotations:
          summary: "Writes on {{ $labels.instance }} wait for the control plane to remove a replica."
      - alert: SyncsetRackDown
        # If the scraped target has its own label "rack", Prometheus renames the series' label to "exported_rack".
        expr: quantile by (rack) (0.5, label_replace(syncset_cluster_nodes{state="up"}, "rack", "$1", "exported_rack", "(.+)")) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Every node of rack {{ $labels.rack }} is down. Runbook: rack loss."
      - alert: SyncsetDiskFull
        expr: syncset_disk_full == 1
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full. Runbook: full disk."
      - alert: SyncsetDiskFilling
        expr: predict_linear(syncset_disk_free_bytes[6h], 2 * 86400) < 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} fills within two days. Runbook: full disk."
      - alert: SyncsetFiltersDoNotFit
        expr: syncset_routing_filter_bytes > syncset_routing_filter_limit_bytes
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The routing filters of {{ $labels.instance }} do not fit into its memory budget. Runbook: node too small for its data."
      - alert: SyncsetTooManyTables
        expr: syncset_tables > syncset_open_tables_limit
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has more tables than it can keep open. Runbook: node too small for its data."
      - alert: SyncsetNodeNotScraped
        expr: up{job="syncset"} == 0 or syncset_event_loop_responsive == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: SyncsetNodeSlow
        # The series exists only while a node is slow, so most nodes must export it.
        expr: count by (node, evidence) (syncset_cluster_node_slow) > scalar(count(syncset_cluster_state_version)) / 2
        for: 15s
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.node }} is slow: {{ $labels.evidence }}. Runbook: slow node."
      - alert: SyncsetControllerUnhealthy
        expr: min by (controller) (syncset_cluster_controller_healthy) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Controller {{ $labels.controller }} is down or recovering. Run `syncset status`."
      - alert: SyncsetShardsUnderReplicated
        expr: quantile(0.5, syncset_cluster_shards{health="yellow"}) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards have lacked a copy for an hour."
      - alert: SyncsetCopyDamaged
        expr: syncset_damaged_copies > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has corrupt data. Runbook: damaged copies."
      - alert: SyncsetUnprovenWrites
        expr: sum(syncset_quarantine_unproven_writes) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} discarded writes were acknowledged if two disks were old. Runbook: unproven writes."
      - alert: SyncsetBackupFailed
        expr: quantile by (repository) (0.5, syncset_cluster_backup_failed) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A snapshot in repository {{ $labels.repository }} has failed. Run `syncset status`."
      - alert: SyncsetBackupOverdue
        expr: quantile by (policy) (0.5, syncset_cluster_backup_overdue) > 0
        labels: {severity: page}
        annotations:
          summary: "Policy {{ $labels.policy }} has no complete snapshot within its time limit. Run `syncset status`."
      - alert: SyncsetRepositoryFailed
        expr: quantile by (repository) (0.5, syncset_cluster_repository_failed) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Repository {{ $labels.repository }} cannot be listed or cleaned up. Run `syncset status`."
      - alert: SyncsetStandbyLagging
        expr: max(syncset_cluster_standby_lag_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A standby index is over a minute behind its source. Run `syncset status`."
      - alert: SyncsetSlowWrites
        expr: histogram_quantile(0.99, sum by (le) (rate(syncset_request_duration_seconds_bucket{kind="write"}[5m]))) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The write p99 is {{ $value | humanizeDuration }}."
      - alert: SyncsetSlowFsync
        expr: histogram_quantile(0.99, rate(syncset_fsync_duration_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The fsync p99 of {{ $labels.instance }} is {{ $value | humanizeDuration }}, which delays every shard on it."
      - alert: SyncsetOverloaded
        expr: sum by (instance) (rate(syncset_http_errors_total{status="429"}[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses requests with status 429."
      - alert: SyncsetCertificateExpiring
        expr: min(syncset_certificate_expiry_timestamp_seconds or syncset_cluster_controller_certificate_expiry_timestamp_seconds or syncset_cluster_gateway_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A certificate or its CA expires in {{ $value | humanizeDuration }}. See docs/security.md."
