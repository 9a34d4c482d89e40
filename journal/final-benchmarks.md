# The benchmarks of 0.5.0

[The manual](../docs/benchmarks.md) has the summary. This page has every run. [The earlier figures](benchmarks-before-0.5.0.md) came from about twenty commits, so no target could be judged on one version.

## Decided before the runs

```sh
benchmarks/release.sh /tmp/release build build-old-versions install-peers touch-memory
benchmarks/release.sh /tmp/release STEP    # three times for each step
```

- Every run is reported, and none is repeated for a better figure. A ratio between versions compares medians. A bound on a latency, a lag or a rate must hold in every run.
- One generator, that of the measured commit, drives all versions. `c6ed4e5` has no retention, so its index has none, which spares it work. It also has no atomic groups, and treats them as ordinary batches.
- "Saturating single requests" means `peak` on 4,000 connections.
- The standby's cost is that of `BenchmarkSourceCost`, since `BenchmarkSlice` [has a bias](standby.md#the-sources-cpu-time-and-a-catch-up-from-beyond-the-log). Every phase's lag counts, and every catch-up after an outage.
- The searches run with a memory budget of 8 GiB, the size of OpenSearch's heap, because they still took seconds with the default of 1 GiB on this small disk. The first search after the fill is reported apart.
- An hour of machine time was available. So the slice has 110 s of load and 1.5 GB per node, instead of 300 s and 10 GB. A miss there is a miss, but a pass would not prove the target.

## The rehearsal

One run of most steps, at `7cbba80c`, tested the script. These figures do not count, except OpenSearch's searches, which do not depend on our code.

| Step | Seconds that the cores waited for their host | Result |
|---|---|---|
| `latency`, `roofline` | 313 | p50; p99 on six nodes: `c6ed4e5` 3.39; 13.3, 0.4.0 9.47; 276, new 2.54; 6.9 ms. On twenty: 0.4.0 13.2; 34, new 12.4; 41 ms. The roofline had 3.9; 6.9 ms |
| `saturation` | 134 | Thousands per second of `c6ed4e5`, 0.4.0 and the new code: singles 152, 68, 202; batches 148, 84, 164; busy parcels 42, 19, 128 |
| `standby-cost`, `standby` | 3 | Lag 0.29 to 0.44 s; cost -2.8%; catch-ups 68,000, 114,000 and 88,000 writes/s; promotion 0.37 s |
| `slice` | 2 | p99 of single writes: 88 ms healthy, 189 with the zone down, 122 after its return; longest wait 469 ms |
| `index-cost` | 1 | 191,000 writes/s without the indexes, and 150,000 with them. On 24 shards 43 µs per write, and 259 in OpenSearch |
| `opensearch-cpu-time` | 1 | CPU time of an order: 1,663, 1,713, 1,621 ms. Of the newest 100: 3,449, 3,542, 3,191 ms |

The first runs on a new machine waited a hundred times longer for the host than the later ones, as [earlier series](standby.md#three-more-runs) had. The probable cause is that the host allocates a guest's memory at its first use.
The step `touch-memory` therefore precedes the runs.

With it, the first run of a second rehearsal, at `9ed404d7`, waited 1 s. Its searches had a p99 of 34 and 51 ms. Writes had one of 3.9 ms alone and 3.6 and 2.9 beside floods, and of 2.7 alone and 5.5 beside a build.
`overload` gave 0.84, 0.74 and 0.43, and a crashed rack 75 ms through gateways. The peers only ran for half a second per row, to test their installation.
