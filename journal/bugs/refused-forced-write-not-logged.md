# A gateway did not log an administrator's refused forced write

**Found by** a model-run test of what [an earlier fix](gateway-refusal-not-logged.md) left open.
A user with `admin:scans` sent a bulk item with `version_type=force` to a gateway with `write:scans`. The request got 403 and no log line, although docs/security.md promises one.

**Cause.** The gateway lacks that user's hash, so it refuses during authentication, before it knows that the write is forced.

**Fix.** It logs every write that it refuses for that reason. Parsing the body of an unverified client was rejected, because [that costs memory](body-parsed-before-authorization.md).
For the same reason, a `_bulk` that is refused unread is logged with `is_body_read=false`.

**Tests.** `TestGatewayLogsItsRefusalOfAnAdministrator` fails without the fix. `TestChangeLogHasDetailsAndNoSecrets` covers the unread `_bulk`.

**Cost.** Log lines for such refused writes that were not forced.
