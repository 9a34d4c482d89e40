# No alert preceded the expiry of a gateway's certificate

**Found by** a model-run test of operations. With one day left on a gateway's certificate, the earliest expiry in the nodes' metrics was 730 days away.

**Cause.** A gateway that listens on loopback cannot be scraped, and nodes relayed only the controllers' expiry times.

**Fix.** The gateway's report to the leader has its expiry time. One node exports it, and `SyncsetCertificateExpiring` includes that metric.

**Alternatives and other places.** Gateways can share a name, so each name has its earliest time.

**Test.** `TestMetricsHaveObservedValues` expects the metric, and failed without its export.

**Cost.** One series per gateway name. Operators must install the new `deploy/alerts.yaml`.
