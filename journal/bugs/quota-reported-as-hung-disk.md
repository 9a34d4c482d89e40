# A reached quota was reported as a hung disk

**Found by** a model-run test of the system's assumptions (`assumptions/quota-reported-as-hung-disk`). Writes timed out with 500, and `status` advised emptying the directory of the only copy.

**Cause.** The node's health came only from `statfs`, which does not show a btrfs quota. The retries of the log and of the flush looked like a stall.

**Fix.** [One definition of a full disk](../full-disk.md) includes those retries. Writes get 429, and `status` names the full disk.

**Tests.** `TestNodeSurvivesTheRefusalOfEachFileOperation`, which failed without the fix, and `TestProbeFindsTheSpaceThatAQuotaLeaves`.
