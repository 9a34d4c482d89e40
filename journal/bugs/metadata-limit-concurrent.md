# Concurrent creations pass the metadata limit

**Symptom.** A model-run test found it. The state reached 82 MiB against a limit of 16, and a replaced controller could not join.

**Cause.** Each node counted only its own pending requests.

**Fix.** The leader checks the limit too, and commits the requests that enlarge the metadata one at a time. Counting pending bytes on the leader was
rejected: a resent request would count twice, and could be refused although it is applied.

**Test.** `TestConcurrentRequestsKeepMetadataLimit` failed without the leader's check.

**Cost and limits.** Each such request costs a barrier and an entry of its own, so at most 50 commit per second. A state that is already above 64 MiB
still cannot be sent as a snapshot.
