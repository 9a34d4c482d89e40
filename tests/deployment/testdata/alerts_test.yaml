rule_files: [../../../deploy/alerts.yaml]
tests:
  - name: a lost rack, with and without the target label "rack"
    interval: 1m
    input_series:
      - {series: 'syncset_cluster_nodes{instance="a",rack="r1",exported_rack="r1",state="up"}', values: 5+0x5}
      - {series: 'syncset_cluster_nodes{instance="a",rack="r1",exported_rack="r2",state="up"}', values: 0+0x5}
      - {series: 'syncset_cluster_nodes{instance="a",rack="r1",exported_rack="r3",state="up"}', values: 5+0x5}
      - {series: 'syncset_cluster_nodes{instance="b",rack="r4",state="up"}', values: 0+0x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: SyncsetRackDown
        exp_alerts:
          - {exp_labels: {rack: r2, severity: page}, exp_annotations: {summary: "Every node of rack r2 is down. Runbook: rack loss."}}
          - {exp_labels: {rack: r4, severity: page}, exp_annotations: {summary: "Every node of rack r4 is down. Runbook: rack loss."}}
  - name: one node is slow, and another was slow in one node's outdated state
    interval: 1m
    input_series:
      - {series: 'syncset_cluster_state_version{instance="a"}', values: 9+0x5}
      - {series: 'syncset_cluster_state_version{instance="b"}', values: 9+0x5}
      - {series: 'syncset_cluster_state_version{instance="c"}', values: 7+0x5}
      - {series: 'syncset_cluster_node_slow{instance="a",node="n1",evidence="its log syncs took 49.0 ms"}', values: 1+0x5}
      - {series: 'syncset_cluster_node_slow{instance="b",node="n1",evidence="its log syncs took 49.0 ms"}', values: 1+0x5}
      - {series: 'syncset_cluster_node_slow{instance="c",node="n2",evidence="its log syncs took 80.0 ms"}', values: 1+0x5}
    alert_rule_test:
      - eval_time: 2m
        alertname: SyncsetNodeSlow
        exp_alerts:
          - exp_labels: {node: n1, evidence: its log syncs took 49.0 ms, severity: ticket}
            exp_annotations: {summary: "Node n1 is slow: its log syncs took 49.0 ms. Runbook: slow node."}
  - name: only a controller's certificate expires
    interval: 1m
    input_series:
      - {series: 'syncset_certificate_expiry_timestamp_seconds{instance="a"}', values: 99999999+0x5}
      - {series: 'syncset_cluster_controller_certificate_expiry_timestamp_seconds{instance="a",controller="c1"}', values: 86400+0x5}
    alert_rule_test:
      - eval_time: 0m
        alertname: SyncsetCertificateExpiring
        exp_alerts:
          - {exp_labels: {severity: ticket}, exp_annotations: {summary: "A certificate or its CA expires in 1d 0h 0m 0s. See docs/security.md."}}
  - name: every write fails
    interval: 1m
    input_series:
      - {series: 'syncset_operations_failed_total{instance="a",kind="write"}', values: 0+600x10}
      - {series: 'syncset_operations_succeeded_total{instance="a",kind="write"}', values: 7+0x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: SyncsetOperationsFail
        exp_alerts:
          - {exp_labels: {kind: write, severity: page}, exp_annotations: {summary: "100% of write operations are refused or time out. Run `syncset status`."}}
  - name: a backup fails and becomes overdue, while one node has an outdated state
    interval: 1m
    input_series:
      - {series: 'syncset_cluster_backup_failed{instance="a",repository="backups"}', values: 1+0x10}
      - {series: 'syncset_cluster_backup_failed{instance="b",repository="backups"}', values: 1+0x10}
      - {series: 'syncset_cluster_backup_failed{instance="c",repository="backups"}', values: 0+0x10}
      - {series: 'syncset_cluster_backup_failed{instance="a",repository="working"}', values: 0+0x10}
      - {series: 'syncset_cluster_backup_overdue{instance="a",policy="nightly"}', values: 0 0 1+0x8}
    alert_rule_test:
      - eval_time: 6m
        alertname: SyncsetBackupFailed
        exp_alerts:
          - {exp_labels: {repository: backups, severity: ticket}, exp_annotations: {summary: "A snapshot in repository backups has failed. Run `syncset status`."}}
      - {eval_time: 1m, alertname: SyncsetBackupOverdue, exp_alerts: []}
      - eval_time: 2m
        alertname: SyncsetBackupOverdue
        exp_alerts:
          - {exp_labels: {policy: nightly, severity: page}, exp_annotations: {summary: "Policy nightly has no complete snapshot within its time limit. Run `syncset status`."}}
  - name: no replicator runs
    interval: 1m
    input_series:
      - {series: 'syncset_cluster_standby_lag_seconds{instance="a"}', values: 0+60x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: SyncsetStandbyLagging, exp_alerts: []}
      - eval_time: 4m
        alertname: SyncsetStandbyLagging
        exp_alerts:
          - {exp_labels: {severity: page}, exp_annotations: {summary: "A standby index is over a minute behind its source. Run `syncset status`."}}
