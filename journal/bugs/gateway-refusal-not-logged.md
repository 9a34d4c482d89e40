# A gateway did not log its refusal of an administrator

**Found by** a model-run test of the limits. `DELETE /scans` by a user with `admin:scans` got 403 from a gateway with `write:scans`, and no log line.

**Cause.** The gateway lacks that user's hash, so it refuses during authentication, and the log skipped unauthenticated requests.

**Fix.** The refusal records the claimed name. The line has it, with `is_password_verified=false`.

**Alternatives and other places.** Wrong passwords are still not logged. The body of a refused request is not parsed, so a forced write that is refused this way has no line.

**Test.** `TestGatewayLogsItsRefusalOfAnAdministrator` failed without the fix.

**Cost.** A client of a gateway that knows an administrator's name can cause log lines without a password.
