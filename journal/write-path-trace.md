# A trace of one write

## Problem

With [one round trip and one sync](one-sync.md), six nodes at 16,800 requests/s had 0.45 times the median latency of 0.4.0. The target is 0.4, at no more CPU time and without spinning.

## The trace

An instrumented build timed every step, and frames carried their send time. It ran on an idle 32-core virtual machine with one disk, for 3 s per run and without a read-back. These are means of three runs.

| Step | Each, µs | In a forwarded write | Total, µs |
|---|---|---|---|
| The generator sends after the scheduled time | 210 | 1 | 210 |
| The client's connection in both directions, HTTP and the generator's checks | 340 | 1 | 340 |
| A frame, from its send until the peer has decoded it. The send takes 24 | 110 | 4 | 440 |
| An input waits for the event loop, which is busy 56% of the time | 42 | 7 | 290 |
| An iteration, without its sends | 31 | 7 | 220 |
| The oldest entry of a batch waits for the log's running batch | 250 | 1 | 250 |
| The direct write, and its `fdatasync` | 157 and 227 | 1 | 380 |
| The handler runs after its request has completed | 83 | 1 | 80 |
| Sum | | | 2,210 |

The measured mean of all requests was 2,450 µs. The sum omits that a write waits for the slowest of three copies, and that reads and writes to a local primary have fewer steps.

No wait is above a fifth of the total. A write needs about 14 wake-ups in sequence, and each is mostly the kernel's: in a node's profile, system calls have 58% of the CPU time, context switches 25% and the state machines about 10%.

**Roofline.** The generator's 210 µs and the disk's 630 µs do not depend on the server's threads. Six hops over loopback take at least 50 µs each. So this design cannot go below about 1.15 ms here,
which is 0.2 times the median of 0.4.0. The floor of 0.6 ms assumes an idle log and an exact generator.

## Each variant by itself

The variants ran alternately. All but the first also never divide an iteration between threads.

| Variant | p50, ms | p99, ms | Requests per CPU-second |
|---|---|---|---|
| As it was | 2.34, 2.26, 2.46 | 6.4, 5.4, 6.2 | 2,045, 2,084, 2,021 |
| No iteration is divided | 2.19, 2.29, 2.37 | 5.3, 6.0, 7.0 | 2,135, 2,148, 2,034 |
| The goroutine that posts an input runs the event loop | 2.29, 2.32, 2.61 | 6.1, 6.0, 8.4 | 2,152, 2,183, 2,088 |
| The log's writer gives up its processor before it blocks | 2.43, 2.48, 2.54 | 6.1, 6.2, 9.1 | 1,893, 1,879, 1,873 |
| That with `GOMAXPROCS=2` | 2.35, 2.61, 2.61 | 6.8, 6.8, 6.8 | 2,147, 2,174, 2,119 |
| That with `GOMAXPROCS=1` | 3.01, 3.33, 3.44 | 8.0, 10.2, 11.6 | 3,120, 3,094, 3,070 |
| That with `GOMAXPROCS=4`, and inputs that run the loop | 2.42, 2.51, 2.51 | 6.6, 5.8, 6.4 | 1,781, 1,723, 1,737 |
| **Asynchronous log writes**: `io_submit` with `RWF_DSYNC`, completed through the network poller | 2.03, 2.06, 2.21 | 4.0, 4.0, 5.1 | 2,154, 2,177, 2,123 |
| That with `GOMAXPROCS=1` | 2.13, 2.08, 2.30 | 10.0, 8.5, 10.4 | 3,779, 3,728, 3,597 |

A timer slack of 1 µs for all threads but the runtime's monitor changed no step beyond the noise of a busy machine, and cost 5 to 9% more CPU time. All variants are in the commit `3ac11109`, which the next one reverts.

## Decision

Only asynchronous log writes gain: a tenth of the median and a third of the p99. With one thread they serve 80% more requests per CPU-second instead, not counting the kernel's workers, which then run the syncs.

**They are not adopted.** The log would no longer call `pwrite` and `fdatasync`. The disk fault injector, and every script that delays or fails a sync, intercept exactly those calls, so they would keep passing without testing anything.
`io_submit` can also block on the file system's journal, and a raw system call that blocks stops the whole process at the next garbage collection. The step needs an injector for `io_submit` first, and a new run of the power cuts.

**Wrong guesses.** We expected the gain to come from the processor that a blocked writer holds. Giving it up at once was slower, because every batch then wakes another thread.
We also expected the divided iterations to explain the loss from 0.42 to 0.45. Only one iteration in a hundred was divided, and that cost about 3% of the CPU time.

## Result

At `40ee86f3`, [the manual's runs](benchmarks-before-0.5.0.md#the-write-path) miss three targets: on six nodes the p50 is 0.43 times that of 0.4.0 and the p99 0.53 times, and twenty nodes use 2% more CPU time.
Their p50 meets its target with 0.27. Applied to those runs, the gain of asynchronous log writes would give about 0.39 and 0.37; that is an estimate, not a run.
