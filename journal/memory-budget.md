# Memory beyond the budget

A node of [the slice](slice-scenario.md) had 1,447 MiB resident with a budget of 1 GiB.

## Finding the consumer

Two small runs of the slice, with 0.3 GB per node, at 9,000 writes/s and overloaded at 15,700, both peaked at 856 MiB. Their largest heap profiles had, in MiB:

| Consumer | Size | Bound |
|---|---|---|
| Write buffers | 137 to 201 | 27.5% of the budget |
| Block cache; row cache | 67 to 83; 15 to 66 | 7% each |
| Compressors of a backup's record streams | 72 to 136 | **None.** Each contains a `sync.Pool`, which keeps it for two collections. They are now reused |
| Request histories of 375 copies | 27 to 50 | About 3,000 writes per copy, or a few seconds of them |
| All others | Below 10 each | |

**Wrong guesses:** that overload causes it, or the C allocator under the block cache. The overloaded run had both. What these runs lacked was a long catch-up, which took 95 s in the large one.
Reading the code then showed that a primary keeps up to 4 MiB of applied entries while a follower is behind, and as much for the feed, and that no budget counted them. With 187 primaries that is 750 MiB.

| Option | |
|---|---|
| An equal share for each primary | 330 KB, too little for a hot shard's follower to switch from the log on disk |
| A budget of their own | One more share, where the shares already add up to more than the whole |
| Charge them to the budget of pending writes | Chosen. Tails grow while under half of it is used, and can always share an eighth. A follower that is over 4 MiB behind gets none |

`benchmarks/catch-up-memory.sh`, with a budget of 512 MiB, on eight overloaded cores:

| | Writes/s | Peak of the two nodes with the primaries, MiB |
|---|---|---|
| Before | 21,000 | 712, 667 |
| After | 20,400 | 431, 457 |
| Before, while the machine was busier | 11,600 | 412, 516 |

Further pairs were not run, and neither was the whole slice. So this cause fits the 1,447 MiB, but no profile of that run confirms it.
The shares of the budget still add up to more than 100%. They rely on requests, buffers, filters and send queues not all being full at once.

## Full nodes

[The sizing guide](../docs/reference/sizing.md#measured-memory) has the runs of `BenchmarkFullNode`. At 1/512 of an 800 GB disk, the routing filters of small documents did not fit: a create took 93 µs and 16 reads, instead of 4.8 µs and 0.07.
The default is now 1/256. Half of the machine's memory still limits it.
