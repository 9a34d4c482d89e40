# A backoff for damage delays the move of an only copy off a full disk (open)

**Found by** a model-run test of the fixes. It is a cost of [keeping primaries off a damaged node](bug-unreadable-disk-regains-primaries.md). One node reported a corrupt table, and then the other node's disk filled.
A shard without replicas refused writes for 57 s, in 2 of 2 runs, against less than 1 s on `eb98209` or without the damage. Nothing was lost.

**Cause.** A repair may choose a target in backoff, but `findHandoffTarget` gives that node no primary until the backoff ends, after 1 to 16 minutes. The full member leaves only after the handoff.

**Not changed.** An exception for a full disk would delete the only copy in favour of one on a disk that has just corrupted data. A restart of the target ends the backoff.
Preferring another target changes placement, and was not attempted.

**Test.** `tests/knownbugs/testdata/gaps/damage-backoff-delays-full-disk-move/repro.py` is expected to fail.
