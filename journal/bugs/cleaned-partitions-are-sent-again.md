# After a purged deletion, a rebuild sends the cleaned partitions again (open)

**Found by** [a model-run test](../tests/rebuilds.md), for any index with many overwrites. [Bases](../rebuilds.md#runs-instead-of-hashes) fixed that, and left this case. No data is lost.

**Trigger.** A document is deleted while the node is down, and its tombstone is purged before the node returns, by default after 24 hours.

**Cause.** The primary may no longer have any record of that key, so it cannot hide the target's old one. The target then keeps only the files that the primary also has, and the two have cleaned their partitions at different times.

**No fix was attempted.** These options were examined, without prototypes. A mistake in any of the last three makes a deleted document reappear on one copy, which only `verify` would show.

| Option | Obstacle |
|---|---|
| The primary delays its purges while a copy is missing | It takes one condition, but the manual promises a time after which a deleted id is erased |
| The primary sends the `seq_no`s of the runs that it has cleaned since, and the target filters its own runs by them | No table lists its `seq_no`s, so both sides read those runs, and the target rewrites them. That is the cost that [a return no longer has](returning-node-reads-all-tables.md) |
| A purge keeps the `seq_no` of the deleted record, without its id | That record may itself have replaced the one in the base, after the node left. So the list needs every replaced `seq_no` of the key, which merges have dropped by then. It also needs a bound, and a new field in the manifest |
| Accept a base if the purged deletions were all of documents created after it | It needs the `seq_no` of each document's creation, which no record has. It would not help the script's case |

The second is the only one that is exact without a change of the formats on disk. It saves the network, but not the disks.

**Test.** `tests/knownbugs/testdata/gaps/cleaned-partitions-are-sent-again/repro.py` is expected to fail. It measured 62%, and 16% with `--control`.
