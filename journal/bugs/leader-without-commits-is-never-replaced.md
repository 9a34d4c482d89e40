# A leader whose appends were lost stayed the leader

A model-run test of the core dropped packets above 1,400 bytes between the leader and two of its three live followers, and killed a node. The failover's entry
never committed, and 50 shards had no primary.

**Cause.** Heartbeats are small and use other connections than appends. They renewed the leader's lease and suppressed elections, while the appends were
repeated without limit.

**Fix.** Once nothing has committed for 4 s although entries are pending, the leader sends no heartbeats to the followers whose appends fail. Raft's lease then
expires. That controller has the longest log and could win again, so it asks for no votes for ten election timeouts.

**Test.** `TestLeaderWhoseAppendsAreLostStepsDown` failed without the fix. A first version with three controllers passed without it,
probably because an append's timeout closes connections, and both followers then start an early election. It now has five, like the original case.

**Cost and limits.** The failover took 4.8 s in the original case. If no controller can replicate, the leader changes every few seconds until one can. No format
or message changes.
