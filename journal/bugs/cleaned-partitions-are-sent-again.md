# After a purged deletion, a rebuild sends the cleaned partitions again (open)

**Found by** [a model-run test](../tests/rebuilds.md), for any index with many overwrites. [Bases](../rebuilds.md#runs-instead-of-hashes) fixed that, and left this case. No data is lost.

**Trigger.** A document is deleted while the node is down, and its tombstone is purged before the node returns, by default after 24 hours.

**Cause.** The primary may no longer have any record of that key, so it cannot hide the target's old one. The target then keeps only the files that the primary also has, and the two have cleaned their partitions at different times.

**No fix was attempted.** The primary could send the `seq_no`s of the runs that it has cleaned since, and the target could filter its own runs by them.
The primary could also delay its purges while a copy is missing, which takes one condition. That was rejected, because the manual promises a time after which a deleted id is erased.

**Test.** `tests/knownbugs/testdata/gaps/cleaned-partitions-are-sent-again/repro.py` is expected to fail. It measured 62%, and 16% with `--control`.
