# A rebuild sends the partitions of an often overwritten index again (open)

**Found by** [a model-run test](test-of-rebuilds.md). A node that missed about 8% of a copy should receive at most 30% of it. It received 12% if every write created a document,
but 34 to 68% if 30 to 60% of the writes were overwrites. With 30% overwrites, a new primary repeated 22% of an interrupted transfer, where at most 10% is the goal. No data is lost.

**Cause**, from reading the code. The target recognizes a table by its hash. A merge that cleans a partition omits the records that later runs have replaced by then,
and each copy starts it at its own time, so the copies' files differ from then on. A partition is cleaned once a third of it is garbage.
After a `_forcemerge` that found nothing to remove from it, its first overwrite is enough, because `needsForcedMerge` cannot tell when the garbage arose.

**No fix was attempted.** The primary could log an entry that makes all copies clean a partition as of the same `seq_no`. A partition that is cleaned while the node is down would still be sent.
To avoid that too, the target would have to keep its own files for a range of `seq_no`, after it has proven that their history is the primary's.

**Test.** `tests/knownbugs/testdata/gaps/cleaned-partitions-are-sent-again/repro.py` is expected to fail. It measured 45% and 37%, and 15% with `--control`.
