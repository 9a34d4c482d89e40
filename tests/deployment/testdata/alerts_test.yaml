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
