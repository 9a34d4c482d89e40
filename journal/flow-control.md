# Flow control: wait before refusing

This replaces the admission design of [metastable-overload.md](metastable-overload.md).

## Problem

Eight mechanisms in five packages limited a node's work. Two of six bursts drained within 30 s, a paused secure cluster never did, and the
model test had been loosened from 98% goodput to 90%. The earlier journal already had the cause: every run *without* admission control
was the best of its series. A refusal costs 0.6 of a served request, and its client comes back.

## Design

| Before | Now |
|---|---|
| `admission.Controller`, with a refusal budget, a class for hot shards and a queue of blocked requests | `Admission`: no limit below 4,096 slow requests, then one limit and one queue |
| `batchGate` | The release step of that queue |
| `bulkQueue`, `shardWindow` | `Credits`: one window of bytes per priority |
| `isCongested` | A check before `Credits` grants, and before a large read result is sent |
| `memoryBudget`, the sizes in `checkAdmission` | `Budget`, with one instance each. With a single one, clients could hold the memory that their own writes need |
| `turnScheduler` | **Kept** in `node`, as `permitScheduler`. It refuses nothing; it replaces goroutine priorities |

Credits are per node and not per peer: the bulk window is often one batch, which cannot be divided among 150 peers. A stalled shard loses its credit after 200 ms.

**The model test.** Clients with unlimited connections must be refused, and then goodput g needs g + 0.6(2 - g) <= 1, which no policy meets. The original
test passed because its refusals were free. So there are two tests now, both with 98% goodput and no refusal 0.2 s after the overload: the original one with its
own clients and limits, and one with costly refusals and up to 19,000 connections. Serving the newest request first after an overflow gives the first its 100 ms from arrival.

**A longer queue if refusals are costly.** The first version of that second test stopped at 4,196 connections, just below the count at which the queue overflows. The table has the model's
goodput at twice the capacity, with refusals at 0.6 of a request. It was not measured on processes.

| Connections | 4,196 | 5,000 | 10,000 | 19,000 or 20,000 | 25,000 |
|---|---|---|---|---|---|
| `c95852f` | 96% | 96% | 96% | 94% (20,000) | Not run |
| A fixed queue of 4,096 | 100% | 48% | 48% | 42% (20,000) | Not run |
| The queue grows eightfold after six periods with refusals and a quarter less throughput | At least 98% | At least 98% | At least 98% | At least 98% (19,000) | About 75%, with three periods |

From 20,000 connections the wait reaches the queue's 2 s timeout, and refusals then continue for more than 0.2 s after the overload. A queue that is always long fails the 0.2 s with free refusals.
Reacting to one period, or to three, mistook a long fsync for costly refusals, and failed the simulator's 0.2 s. Ignoring periods without completions missed the model's 3 s
in which refusals took the whole CPU.

## Measurements

Six nodes and three controllers share two cores and tmpfs, on virtual machines of 4 or 8 cores whose capacity ranged from 16,000 to 35,000 requests per second.
Each figure is one run. None lost a write. The removals were made together, in `82c1d97`; only the rows below were measured by themselves.

| Variant | `overload`: goodput / capacity before it | Runs that evicted | `cluster-pause` |
|---|---|---|---|
| `c95852f` | 0.64 | 0 of 1 | Not run |
| No permits at all | 0.85 | 1 of 1, 71 Raft entries | Not drained; 613 entries |
| Three mechanisms (`9ec093f`) | 1.09, 0.93, 0.72, 0.83 | 3 of 4 | Not drained; 31 entries |
| Responses take permits too (`8e26168`) | 0.99, 0.76, 0.80, 0.81, 0.70, 0.77 | 2 of 6 | Not drained, twice |
| With `GOGC=300` | 0.87 | 0 of 1 | |
| The generator resets its connections; abandoned handshakes are skipped (`c5d4570`, `34284bc`) | | | Drained after 19, 33 and 67 s, and once not in 160 s; one of the three evicted |
| Primaries wait longer when short of CPU; clients return home one at a time (`e84761e`) | 0.86, 0.82, 0.89 | 0 of 3 | 73 s; one eviction |
| The same, responses without permits | 0.89, 0.83, 0.77, 0.55 | 1 of 4 | |
| One permit per request, and a queue for responses (`14f6b93`) | | | 45 and 42 s; no eviction, nothing abandoned |

The first three rows had 5 s of warm-up and the others 20 s. In most runs the capacity afterwards was 5 to 40% lower than before, because the engine had begun to flush.

`burst` drained after 14, 11 and 16 s at `9ec093f`, and after 15, 22, 23, **45**, 14 and 11 s at `34284bc`. The 45 s run had measured 26,200 per second and sustained 23,000, so it
offered 91% and not 80%. Each series had one early verdict on a stalled node; `197612a` and `71dd4db` answer those.

On an idle 32-core machine at `da2df1a`, with no eviction in any run:

| Scenario | Result |
|---|---|
| `overload`, six cores | Goodput 1.02, 1.02, 1.13, 1.09 |
| `burst`, two cores | 11, 15, 16, 20, 23 and **54** s. That run measured 29,828 per second before and 26,200 after |

**The burst goal of 30 s is missed in one of six.** Roofline: a 5 s burst at a share u of the capacity drains in 5u / (1 - u) seconds, which is 20 s at 0.8, 30 s at 0.857 and 51 s
at the 0.91 of both slow runs. So the drain follows the roofline, and the 10 s probe on a young index overestimated the sustained capacity. A longer probe follows below.

`backlog` was first run on an 8-core VM with `--backlog 15000`, where both versions miss 2x: live p99 rose 12.0x at `c5d4570` and 14.9x at `c95852f`, at 30,000 scans per second each.
The uploads' first second (240 and 261 ms) dominates; typical seconds were at about 14 and 12 ms, from 6.4 and 4.5 ms.

## What was found

- **Completions are a burst too.** Without a limit, 2,000 requests complete at once, and their goroutines delayed a replica's replies beyond 600 ms.
- **Wrong guess: the servers collapsed after the pause.** They served nothing for seconds because the *generator* did: its six cores spent 80 to 100% in the kernel,
  searching for free ports among 39,000 in TIME_WAIT.
- **The generator also dropped working connections.** A client that had reached another node closed that connection to return home, and usually lost the race for a handshake.
- **A new connection waited three times** in the queue of 2,500 others, which exceeded its 5 s timeout, so it reconnected.
- **Skipping abandoned handshakes first caused an eviction.** Thousands of them woke each other in a chain, without a permit.

**Profile** of a node 25 s after the pause: TLS handshakes 56%, of which key exchange 28 points; requests 13%; event loop 8%.
**Roofline:** 15,000 handshakes at an estimated 1.3 ms and a backlog of 42,000 requests at 0.15 ms are 26 CPU-seconds. The live load leaves about 1.1 cores, so draining takes at least 24 s there.

**Why the capacity falls under a backlog** on these machines: 12,000 active connections touch about 600 MB of new stacks and buffers, and page faults are slow in a nested VM.
The first one to three seconds of `overload` serve a quarter of the capacity. In profiles of 15 s, `memmove` rose from 8 to 12%, and system calls fell from 41 to 29%.
After the pause, garbage collections took 0.5 to 2 s. Refusals cost nothing, since there were none.

## Bursts and pauses at `caf6a5c`

On 32 cores and tmpfs, with no Raft entry, lost write or abandoned request in any run.

- **Six bursts drained after 12, 15, 15, 12, 13 and 13 s**, with `--warm-up 40s --baseline 20s`. The capacity was 20,145 to 20,651 per second before and 2 to 5% lower afterwards.
  That is a quarter to a third below the 54 s run's, on another host with 4.9% of steal time. The drains beat the roofline of 20 s, so the cluster served more under the backlog
  than in the probe; the cause was not measured. The flow control below 4,096 requests is unchanged, so this series does not show that the 54 s run cannot recur with a short probe.
  Profile of one node: client connections 68%, of which request handlers 19 points; event loop 18%; flushes 4%.
- **Three secure pauses drained after 17, 21 and 17 s.**

## A hot shard

With the class for hot shards removed, an active limit refused all shards alike. Since `cc4795b`, a shard with at most half of an equal share of the limit in flight is exempt from it.
At most as many requests as the limit are exempt, because with thousands of shards most have none in flight. Nothing is counted while the limit is off.
In the model, with nine requests in ten for one shard at twice the capacity, no other shard is refused, also if the hot one then stalls.
**Wrong first version:** it counted queued requests too. Those queued before the limit began kept their shards above the share, and 2,828 of 5,684 other requests were refused.

Below 4,096 slow requests there is no limit, and so no isolation of latency when the hot shard uses up the CPU. In one run of `hot-shard` on four cores, goodput was 1.15 of the
capacity and nothing was refused, but the other shards' p99 was 307 ms, against 326 ms for the hot one. The exemption is therefore tested only in the model and the simulator.

## Depot uploads: live p99 within 2x is missed

`syncset scenario backlog` at `caf6a5c`, alone on 32 cores and one disk. Only the crashed node lost copies, and no upload was refused. The previous release had 1.87 to 1.98 at this size,
on another day and without a run beside these, so a regression is not ruled out.

| Variant, one run each | Scans per depot | Scans/s | p99 before; during, ms | Ratio | p99 of most seconds | First second | Crash |
|---|---|---|---|---|---|---|---|
| Unchanged, with 1.8% of steal time | 50,000 | 31,448 | 2.78; 13.06 | **4.69** | 4.2 to 20 | 23 | 48 |
| Unchanged, with 0.03% | 50,000 | 33,306 | 2.86; 7.68 | **2.68** | 4.5 to 6.2 | 33 | 25 |
| Alternative: a minimum window of 4 KiB instead of 16 (`047bbaa`, reverted) | 2,000 | 34,107 | 2.98; 11.26 | 3.79 | 3.5 to 5.1 | 33 | 33 |
| Alternative: `GOMAXPROCS=8` | 3,500 | 40,949 | 3.18; 17.15 | 5.39 | 4.3 to 19 | 51 | 40 |

The alternatives' ratios cover only 11 s, with the first second and the crash, so compare their other columns. The smaller minimum did not lower the upload rate, so on a quiet
host the window is not held at its minimum. More threads did not help. [background-load.md](background-load.md) has earlier alternatives.

**Profile** of one node (first run, 0.67 cores): event loop 33%, of which frames to peers 14 points; log writer 18%; HTTP 16%; Go scheduler 16%; receiving frames 10%. CPU time is not short.

**Why live writes wait.** They share the log with the uploads. In the second run one node's log went from 1,036 syncs per second of 0.56 ms to 1,239 of 0.69 ms, so from 58% to 86% busy,
and the share of syncs above 1 ms rose from 4% to 13%. The credits cannot see that tail: they hold the *mean* within a quarter, and most medians did stay at 1.8 to 2.0 ms, from 1.5.

**Roofline.** At 86% nearly every live write waits for a running sync and then for its own, on the slowest of three copies, which tends toward 2x; most seconds are at 1.6x to 2.2x.
The slowest 1% of a 150 s run is only 1.5 s of requests. The first second, the crash and above all the rebuild exceed that: its 17 s had p99 values of 6 to 109 ms. A rebuild is paced
by `--recovery-rate` and not by credits. Not tried: credits that follow a high percentile, a rebuild that yields to live latency, and bulk entries that wait for a live write's sync.
