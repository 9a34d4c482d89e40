# Expired certificates were reported as healthy

**Found by** a model-run test of operations. After the controllers' certificate expired, `status` said "No problems.", and a restarted node could not join.

**Cause.** Probes reuse connections from before the expiry, and the status ignored the reported expiry time.

**Fix.** An expired certificate is a controller's problem. Nodes and gateways now report their expiry time too, and `status` lists the expired ones.

**Alternatives and other places.** `GetExpiryTime` returned the current time for an expired chain, which a reader with a slower clock takes for the future. It now returns the real time.

**Test.** `TestExpiredCertificateIsAControllerProblem`, `TestExpiredGatewayCertificateIsAProblem` and the stricter `TestExpiryTimeIncludesTheAuthority` failed without the fix.

**Cost.** One optional JSON field in reports, which old releases ignore, and one chain verification per report.
