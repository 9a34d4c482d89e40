# Searches are slow after a bulk load with a small memory budget

**State: open.** `tests/knownbugs/testdata/gaps/searches-slow-after-bulk-load` fails while the p99 of a search through a secondary index exceeds the target of 100 ms.

**Measured at full size.** Three nodes had 3,000 copies each and the default `--memory-budget` of 1 GiB. Directly after a load of 20 million scans, [one run](../final-benchmarks.md#secondary-indexes) had a p99 of 291 ms for an order's scans, and 8.4 s for a depot's newest 100.
A second pass had 243 and 167 ms. Three runs with 8 GiB had 34 to 83 ms.

**Measured by the script.** One node has 600 primaries, 4 million scans, a budget of 205 MiB and a descriptor limit of 4,000. `--control` has eight times that budget.
Each kind of search is sent 50 times at 10 a second, open-loop, so the p99 is the slowest one. The runs alternated on seven cores of a machine at a load average of 30 to 70.

| | Run 1 | Run 2 | Control 1 | Control 2 |
|---|---|---|---|---|
| Time until the load had ended, s | 69 | 67 | 24 | 24 |
| Files after the load | 17,121 | 17,208 | 2,968 | 2,970 |
| An order: p50; p99, ms | 35; 63 | 37; 89 | 7; 15 | 8; 37 |
| The newest 100: p50; p99, ms | 4,052; **12,635** | 3,346; **10,559** | 34; 52 | 35; 56 |
| Exit code | 1 | 1 | 0 | 0 |

The small case shows the bug only for the newest scans. Orders were slower than in the control, but met the target.
The seconds include queueing and retries of 429, which end after 10 s: the first search for the newest scans ran alone, and took 0.6 to 0.7 s.
The first search for an order, which is not counted, took 0.6 to 0.8 s, and 1.0 s in the control. A run took at most 94 s, 0.9 GB of the node's memory and 1.4 GB of disk.

A first version sent 100 searches at 20 a second, and ran beside its control. A search for the newest scans still got 429 after 15 s, and the control missed the target too, with 104 ms. So the control can fail on a busy machine.

**Measured causes, in [earlier profiles](../secondary-indexes.md#what-remains) of one node with 3,000 primaries.** A small budget gives small write buffers, so each copy keeps up to 15 small runs. The default count of hits seeks in thousands of them.
Only an eighth of the descriptor limit is for tables, and opening and closing their files took 40% of the node's CPU time. The merge scheduler also plans all due merges again after each one.

**Only guessed.** Neither the run with 8.4 s nor the script was profiled. We guess that the same costs, and the merges after the load, make searches arrive faster than the workers finish them, and that the second pass was faster because merges had removed runs.
The script does not separate those causes, and the effect of its lower descriptor limit was not measured.

**Workaround.** Raise `--memory-budget` before the load. [Possible fixes](../secondary-indexes.md#what-remains) were not tried.
