# A failover took 34 s with three faulty controllers (open)

**Found by** a model-run record under faults. The nodes lost the leader, one follower had syncs of 600 ms, and the other crashed with a node within 0.5 s of taking over.
Writes resumed by themselves after 34 s in both timed runs. Nothing was lost, and `status` named the slow disk.

**Probable cause,** not confirmed. Each vote request costs the slow voter about 3.6 s and queues behind the earlier ones, while the election timeout only doubles.

**No fix was tried.** A longer timeout would delay every other failover.

**Test.** `tests/knownbugs/testdata/gaps/slow-voter-prolongs-election/repro.py` is expected to fail.
