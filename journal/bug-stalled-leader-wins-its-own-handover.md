# A leader whose sessions stall can win the election after its own handover

**Open. Found by** a model-run test of the fixes. It is no regression: `ba7de9f` has no such handover.

**Trigger.** The leader's path to the nodes drops packets above 1,400 bytes, and the next controller's syncs take 100 ms or more, or it pauses right after the handover.

**Effect.** In about half of the runs the previous leader leads again, and waits 2 minutes before it hands over once more, to the same successor. A new index is unavailable meanwhile. No write is at risk.

**Cause.** `transferIfSessionsStall` shortens its wait only if the transfer fails at once. It neither suspends the elections for a slow successor, nor remembers that the successor has lost.

**Not attempted,** for lack of time to test it. A suspension would [delay other failovers](bug-handover-prefers-slow-successor.md). The leader could instead continue the cycle after the last successor, and retry after 10 s until it has tried each voter.

**What to do.** Repair the path, or stop that controller until then.

**Test.** `tests/knownbugs/testdata/gaps/stalled-leader-wins-its-own-handover/repro.py` is expected to fail.
