# Scanners dropped scans during a planned move

**Found by** a model-run trial of the manual. The move began with a write block, whose 403 the scanners' guide says not to retry.

**Cause.** The procedure used the block that OpenSearch clients know as final. A block also took precedence over a standby's 503.

**Fix.** The move begins with `index.standby`, whose 503 scanners retry, also beside a block. `--recover-tail` then copies the remaining writes before the promotion. See [the decisions](../standby-procedures.md).

**Test.** `TestManualRunsAsWritten` runs a scanner with the retry rules of 0.5.0 during the move, and failed with the earlier procedure.
