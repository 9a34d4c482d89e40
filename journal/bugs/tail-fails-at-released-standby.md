# The tail of a finalized source never reached a site of release 0.5.0

**Found by** a model-run test of the standby site. Every run failed with `unknown parameter [origin_version_type]`.

**Cause.** The import of the tail sent the type of a version to any target.

**Fix.** It sends the type only if the target reports `stores_version_flags`. The conflict file keeps it.

**Test.** `TestTailOfAFinalizedSourceReachesASiteOfThePreviousRelease`.
