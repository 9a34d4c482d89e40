# Flapping nodes

## Problem

The p99 must recover within 2 s of a gray failure. `flapping-node` pauses a node for every other second. It was evicted at 0.6 s, readmitted at 1.04 s and paused
again at 2 s, so its shards stalled until 2.6 s. Only from that second failure on was it held out. A profile showed the machine 87 to 90% idle: the delay was a timeout.

## Options

| Option | Longest wait after 2 s, ms | p99 ratio under a primary | Verdict |
|---|---|---|---|
| Readmit at once after a first failure | 529 | 175 | The miss |
| The same with `--failure-timeout 300ms` | 246 | 41 | Below the waits that 150 healthy nodes show under steal time |
| The same with `--failure-timeout 1500ms` | 1,011 | 358 | Never evicts, so every pause stalls |
| Hold for 1.5 s after every return | Run only in the model | | Delays green after every outage, however long. Two tests that expect a prompt return failed |
| An eviction lasts at least 2 s (chosen) | 14, 9, 10 | 1.0, 1.0, 1.0 | Costs nothing after an outage of over 2.6 s |

The first three are single runs of `473fb24`; the last is of `2fc28d0`, with `--duration 13s`.

**Wrong guess:** an earlier analysis held that refusing the first readmission would lengthen every eviction. That is so only if the hold runs from the node's return.

## Rules

- A node that fails again during its eviction counts as having failed twice. It then needs 2 s of heartbeats, doubled for each further eviction up to 10 s.
- Only a heartbeat ends a hold. With a plain deadline, the hold would end at 2.6 s, when the node has been paused for almost a failure timeout.
- A restart ends the hold, and so does a shard that lacks `min_in_sync_copies` without the node.

## Price and limit

After a false eviction, shards have two copies for 2 s instead of a few hundred milliseconds. A node that works for longer than its hold cannot be told from one that has recovered. In the
model, eight pauses of 1 s cause one eviction if they are 1.5 s apart, three if 3 s apart, and four if 7 s apart.

## One later miss

At `81f99a0` the ratios were 2.2, 1.1 and 1.0. The first run had 17% steal time, and a p99 of 10.4 ms before the fault instead of 3.2. Its longest wait after 2 s was 40 ms, so there was no second stall,
and the four other clusters that ran at that time had such waits of 30 to 54 ms. The host is the likely cause; that run was not profiled.

A further series at `cb9c9ea` looked for that cause: three rounds, each with four clusters on six cores, alternating with `d048d6e` (ratios of 107 to 329).

| Configuration | p99 before, ms | p99 ratio under a primary |
|---|---|---|
| Default | 3.5, 3.3, 5.6 | 0.8, 0.8, 1.2 |
| Default, profiled | 2.9, 3.5, 5.3 | 1.1, 0.8, 1.5 |
| `--max-batch-interval=0` | 3.2, 3.2, 3.1 | 0.9, 0.8, 2.4 |
| Data on tmpfs | 2.2, 1.7, 2.1 | 0.7, 0.9, 2.3 |

**Profile** after the eviction: the cores are 58 to 68% idle, and a node uses 0.13 to 0.17 cores (event loop 28 to 42%, log writer and scheduler about 20% each).
**Roofline:** the evicted node is off every path, and its shards wait for two fsyncs instead of three, so the ratio should be at most 1.
Neither alternative helps. In the third round all four clusters slowed together, and the host counted 17% more CPU time for the same work. A ratio over a 3 ms baseline mostly measures the host.
