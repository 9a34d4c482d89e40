# A recovered node stayed excluded while all nodes were short of CPU time

**Found by** running the slow-node scenarios [under emulated CPU steal](../test-suite-duration.md#the-scenarios-under-cpu-steal). No data was lost.

**Symptom.** After the fault had ended, the node's shards stayed on two copies for about `--rebuild-delay` or longer, although it was no slower than the others.

**Cause.** The limit for a late report derives from the fastest quarter of the links. Steal leaves those fast, and makes over 30% of every node's reports late.
That started no verdict, but each review restarted the probation. Only stalls were compared with the rest of the cluster.

**Fix.** While most nodes are short of CPU time, lateness restarts the probation only at four times the share of the rest, which is the contrast that a verdict needs.
No verdict for lateness starts during the shortage, so the node returns at most [once per shortage](../tests/search-races-and-changed-tests.md#a-slow-node-during-a-shortage-of-cpu-time). Without a shortage nothing changes.
Ignoring all lateness was rejected, because it would also readmit a node that is really slow.

**Test.** `TestSlowNodeReturnsDuringACPUShortageOnceItMatchesTheOthers` failed without the fix. It also requires that a node with a long delay stays excluded.
The simulator's nodes report no shortage to the leader, so its seeds do not cover the fix.

| Seconds until the return | Before | After |
|---|---|---|
| That test's model, five seeds: the node has recovered | Over 60 | 8 to 15 |
| It is still 25 ms later than the others | Over 60 | 8 to 27 |
| It is still 50, 100 or 200 ms later | Over 60 | Over 60 |
| `slow-node` until green. After the verdict, SIGSTOP holds each process for half of the time, in bursts of 25 ms | 58 (one run) | 7, 10, 8 |
| The same with a freeze of up to 1 s per process about every 30 s | 95 (one run) | 7, 10, 12 |

**Cost.** A node whose remaining delay is within the common lateness returns, and writes wait for it until the shortage has ended and it gets a new verdict.
