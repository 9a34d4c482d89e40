# Uploads that saturate the links get healthy copies removed

**Found by** [simulations in unreleased work](fixes-from-unreleased-work.md#saturated-links), and then reproduced on real processes by a model-run test.
Three nodes with 120 shards each receive at most 40 Mbit/s, through a `tc` queue of 20 ms. 48 clients upload batches of 400 kB.
Within about 3 s, the controller removed in-sync copies in three of three runs, and in one run of `99148f8`. In one of the three it also replaced a node's 40 primaries.
With one client below the link's rate, 45 s passed without a removal, at the same load average of over 200. The script does not check for lost writes; the simulations lost none.

**Cause,** from the simulations; the real runs were not traced. Replication frames wait behind the uploads for longer than `--failure-timeout`, and a late reply looks like that of a failed or slow node.

**Why it is open.** The only fix that was built lets a primary wait up to nine times `--failure-timeout` for a replica, which weakens the documented failover times. No other was tried.

**Test.** The script `saturated-link-removes-copies` in `tests/knownbugs`, which is expected to fail. It needs `tc` with `htb`, `tbf` and `u32`.
