# One administrative request was applied twice

**Found by** a model-run test of the core, on `99148f8`. The reply to one `PUT /_index_template/scans` was lost on its way to a gateway. Another client deleted the template.
After 1,100 other changes the link healed, and the gateway's retry stored the template again.

**Cause.** `applyAdminOnce` keeps the last 1,024 outcomes, and executed any other request id. A retry carried nothing that showed whether that memory was complete for it.

**Fix.** A request names a state version from before its first attempt, and each outcome has its state version. If the list is full and its oldest outcome is newer than the
request, nothing is executed, and the client gets the 500 for an unknown outcome. A longer list would only move the limit. Exempting first attempts was rejected, because one can arrive after its retry.

**Elsewhere.** `users reset-admin` repeats its request too, and now reads the state version first. The request that a controller builds for a gateway's automatic creation keeps the field.

**Test.** `TestRepeatedAdminRequestIsNotAppliedAfterItsOutcomeIsDiscarded`, seen to fail without the check.

**Cost and limits.** It needs cluster version 4. A request that 1,024 others overtake gets an unknown outcome even if it was never applied.
