# The remedy for a failed restore deleted acknowledged writes

**Found by** a model-run test of the operator's tools. One flipped bit stopped the restore of one shard, while the others acknowledged 27 scans. `status` advised deleting the index, which lost them. A snapshot and an export of that index both failed.

**Cause.** Each shard serves once its own restore has ended, and the advice ignored that.

**Fix.** The status and the restore's error name the shards that serve, and a procedure that saves them through the change feed, deletions included. Refusing writes until all shards are restored was not chosen: it would stop a 40 TB index for the hours of its slowest shard, in every restore.

**Test.** `TestWritesToAPartlyRestoredIndexAreSaved` follows the procedure.
