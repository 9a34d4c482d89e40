# Configuration, monitoring and the runbook

## Configuration

The flag set is the only schema. The environment and the YAML file are applied through `flags.Set`, so a new flag needs no other change, and
every error names its setting. A configuration library would have needed a second list of keys to detect a mistyped one.

`dev` and `bench` start child processes, and `--controllers` is a count there and a list of addresses in `node`. A command therefore
removes its own variables from the environment once it has read them.

## Metrics

- The recent p99 needs finer buckets than a scrape should carry. One lock-free histogram has eight buckets per power of two and exports one
  of them. It has no timer, because 150 idle nodes must be cheap: the next observer takes the snapshot. An observation costs 68 ns.
- No series has a shard label. A scrape of a node in a 150-node, 3,000-shard cluster was 293 lines and 18 KB.
- Readiness ignores the control plane. If it did not, a load balancer would drop every node while all shards still work.

## The status page at 150 nodes

The page was viewed with 150 node processes, 3,000 shards and 2,000 requests/s, through `kill -9` of a rack; that run is the screenshot.
Its summary was 65 KB and took 0.4 s at a load average above 100, which also explains the latencies in the picture. The page computes
rates per node, so that a restarted node's counters do not make the total negative. Two changes came from looking at it: a rack of 15 nodes
wrapped onto a second line, and the timeline did not say how many shards an event covered.

## Rehearsing the runbook

`scripts/rehearse-runbook` deploys the release archive and the example configurations in 11 network namespaces, in secure mode, and runs each
entry under 300 requests/s. The first run lost no write and returned no stale read:

| Entry | Longest wait | Failed attempts |
|---|---|---|
| Silent loss of a rack with two controllers | 1.65 s | 0 |
| Lost controller majority, then `override-recovery` | 30 ms | 0 |
| Four of five controller disks lost, `reset-controllers`, all nodes restarted | 630 ms | 0 |
| One disk below the watermark for about 2.5 s | 2.5 s | 188 |
| Empty disks under a node and a controller | 63 ms | 0 |
| Rolling restart | 47 ms | 0 |

These are the figures for connections to surviving nodes, on an overloaded machine. The run found that `syncset status` printed "No problems"
while a full disk was refusing writes. systemd was not running there, so the unit has only been checked with `systemd-analyze verify`.

## `status` with a partial `--controllers` list

A model-labelled review ran the manual's commands and gave `syncset status` one follower's address, with no node reachable. For a
healthy group of three it printed "1 of 1 healthy, leader: none" and suggested `reset-controllers`, because only the listed addresses were
asked. It now also asks the voters that they name, at the cost of a second round of status requests.

## Stuck copies in the status

`syncset status` said "No problems" while a rebalancing copy was stuck, because its shard was green. A progress signal from the nodes was not built: it needs a threshold, and misses a catch-up that advances
but never converges. The leader instead lists every unfinished copy with its duration, whatever the cause, so a healthy rebalancing is listed too, as a drain already was.
