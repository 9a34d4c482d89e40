# A large atomic group blocks the feed at cluster version 2

**Found by** a model-run test of what [an earlier fix](bug-feed-blocked-by-large-group.md) left open.
In an unfinalized upgrade from `4e7be89`, with a budget of 256 MiB, a group updated 16 documents of 2 MB. Every later feed request got 413. With `finalize-upgrade` run first, all 16 changes arrived.

**Cause.** The group exceeds the memory of a request. The fallback to key order needs `IgnoredSeqNo`, which cluster version 2 lacks.

**Why it is open.** A primary of that version may still be running, and cannot be asked for the fallback. No other fix was tried.

**Test.** `tests/knownbugs/testdata/gaps/large-group-blocks-feed-at-version-2/repro.py`, which is expected to fail.
