# A gateway does not log an administrator's refused forced write

**Found by** a model-run test of what [an earlier fix](bug-gateway-refusal-not-logged.md) left open.
A user with `admin:scans` sent a bulk item with `version_type=force` to a gateway with `write:scans`. The request got 403 and no log line, although docs/security.md promises one. That user's refused `DELETE /scans` was logged.

**Cause.** The gateway lacks that user's hash, so it refuses during authentication. It does not parse the body, so it does not detect the forced write.

**Test.** `tests/knownbugs/testdata/limits/refused-forced-write-not-logged/repro.py`, which is expected to fail.
