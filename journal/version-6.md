# Cluster version 6, and the end of version 4

## Decision

Every fix that needs a new format, Raft command or message shares version 6, behind a constant that names the fix. [A cluster runs at two versions only](two-cluster-versions.md), so the code that ran only at version 4 is deleted:
commit records, expiry without time marks, the rules for copies beside 0.4.0, and the checks that refused features of version 5. Their 17 simulator scenarios and their mutations went with them.

Data of version 4 still opens through `--convert-data`. The state machine therefore still replays entries of that version, and recorded logs of versions 4 and 5 must give the same states as in their releases.

## Cost

The benchmarks compare 0.5.0 with this release. They ran `benchmarks/write-latency.sh` with 6 nodes and 120 shards, and `benchmarks/saturation.sh` with three nodes of 8 cores, alternately on one idle virtual machine of 32 cores. The commits are `a0859184` and `0eab0b41`, and no run lost a write.

| Figure, four runs each | 0.5.0 | With the fixes |
|---|---|---|
| Stolen CPU time of the run, s | 11, 13, 0, 8 | 186, 2, 1, 7 |
| p50 at 16,800 requests/s, ms | 2.9, 3.0, 2.6, 3.1 | 13.7, 2.6, 2.6, 2.8 |
| p99 at that rate, ms | 8.8, 8.3, 7.0, 8.2 | 38.7, 7.0, 7.1, 8.8 |
| Single requests at saturation, thousands/s | 170, 181, 222, 195 | 149, 195, 198, 179 |
| Batched writes at saturation, thousands/s | 164, 181, 191, 170 | 182, 175, 171, 169 |
| Batched writes per CPU second, thousands | 17.0, 22.6, 23.5, 24.2 | 22.4, 22.2, 23.5, 23.7 |

The main job pays nothing that these runs can show. The first run with the fixes lost 186 s of CPU time to its host, which explains its latency.
An earlier state did cost about 9% of the batched writes per CPU second, while it copied [waiting messages](frame-references.md) after 20 ms instead of 50 ms.

Other costs are with their decisions: the waits for [a second rack](two-racks.md), the compilation of [a search by fields](search-limits.md), and the rebuild of [postings on dates and numbers](date-and-number-parsing.md).
