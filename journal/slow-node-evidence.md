# What counts as evidence that a node is slow

[The first detector](slow-machines.md#wrong-verdicts) called one node slow while every link lost 2% of its packets, and gave about a dozen verdicts at 21 to 36 ms that nobody had
injected. A wrong verdict loses no write, but it costs a shard its third copy. We read the recorded latency reports around eleven of those verdicts, and found three kinds.

| Kind | What the reports showed | Change |
|---|---|---|
| Chance | Of six nodes, each is an end of a third of the links. Three stalls in a row therefore fall on some one node about one time in five | Three stalls count only if the node's TCP retransmissions are three times the median. Stalls without that evidence need twelve in 20 s, and do not count within 20 s of common loss |
| A real difference that no client notices | The node answered in 15 to 30 ms, with syncs of 8 to 15 ms. The other links had a median of 7 ms and a p90 of 10 to 20 ms, and the clients' steady p99 was 26 to 48 ms | The least delay is 25 ms above the baseline, not 15. The histogram has twice the buckets, so that 30 ms is still seen |
| Catch-up | Every node carried five times its usual load, so none was hot, and one answered in 42 to 60 ms | While a node's load is 1.5 times its own average of the last 10 s, only the severe and the stall rules apply |

We had guessed that catch-up caused the five verdicts after rack failures on 20 machines. At least four were of the second kind: their nodes' load was within 1.4 times the median.

## Options that we did not build

- **A longer memory of the other nodes' stalls.** It has nothing to remember when the loss begins everywhere at once. To rule out chance at 1 in 100, the stalls alone need six in a row, which
  takes about 6 s at 5% loss. The retransmission counter separates the cases in half a second: 5,328 ppm against 32.
- **Retransmissions per connection** (`TCP_INFO`). They would not be diluted by other traffic, but cost a system call per peer. The counter of the network namespace is one read, and it only confirms
  stalls that peers in two racks have seen.
- **Ignoring the batches of a copy that catches up.** A node that is 250 ms late never has other batches, and would not be named. Live batches also queue behind catch-up on the same connection.

## Wrong guesses

- We expected 2% loss to show as 2% of retransmitted segments, and began with a limit of 0.5%. It showed as 0.3%, and 10% loss as 1.2%, because acknowledgements and probably the machines' tunnel count as segments.
  The limit is now 0.2%. A machine without loss stayed below 0.1%.
- The first version blamed a node when common loss *ended*, because its old stalls then had no explanation. The simulator found that.

## Results

Three clusters of six 4-core virtual machines, with [the usual load](slow-machines.md#method), ran these in turn just before `acb226a`. Every write was read back, and none was lost.

| Condition | Verdicts |
|---|---|
| A hot key with 7,000 to 9,000 more requests/s, which was all that its generator could send; 14 s | None |
| Uploads of 30,000 to 39,000 scans/s; 14 s | None |
| Overload, with waits of 7 s; 14 s | None |
| A round trip of 30 ms everywhere; 13 s | None |
| 2%, 5% and 10% loss on every link; 30, 15 and 10 s | One, which was right: see below |
| One gateway with 80 ms of delay and 5% loss; 15 s | None |
| Five rack failures and their catch-up, four of them beside a slow node | One, on the same machine |

That machine was slow by itself. At the same load as the others its own syncs took 15 to 80 ms against 1 to 15, before the loss began. Peers measured 44 ms against 5.5.

**Ten minutes on 20 ordinary machines** of 3 cores, at 75,000 writes/s and the detector of `4a0d606`, gave no verdict. No shard had fewer than three in-sync copies at any time. In the fault run before it, those machines' median
replication latencies ranged from 5 to 16 ms. That run and the two beside it had exactly the 12 injected verdicts each.

**Far above that load**, runs at `49b2bb3` gave eight verdicts, of which three or four were wrong. [Saturated links](saturated-links.md) has their causes and the changes.

A node that is 15 to 25 ms late is now tolerated. Where the usual p99 is a few milliseconds, a lower `--failure-timeout` lowers the limit too.
`TestNoNodeIsCalledSlowWrongly` has a case for each kind, and each failed before its change.
