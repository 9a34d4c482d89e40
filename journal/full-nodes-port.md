# Porting the work on full nodes

`79917b8` was never released, and a whole merge conflicts in 144 files. Its work on the engine is described in [full-nodes.md](full-nodes.md), [twenty-machines.md](twenty-machines.md) and [sustained-rate.md](sustained-rate.md).

| Change | State |
|---|---|
| Frozen buffers commit in rounds; a lagging flush writes up to eight tables at once; small merges share one rate | Ported. Each writer reports to the detector of hung flushes, which is newer |
| Flushing starts at 384 MiB at most; the block and row caches have limits | Ported. They matter only above a budget of about 2 GiB |
| Routing filters get memory first, borrow from the write buffers, and load concurrently | Ported, with the problem in `status` and the alerts |
| The garbage sampler is paced, and samples fewer keys of a small run | Ported, onto the sampler that also counts expired records |
| A version keeps its tables' bounds in adjacent memory; closed views are pooled | Ported. The pool removes the invalidation of idle views |
| The retained log and the scrub follow the disk | Ported |
| The memory budget is half of the machine | Changed; see below |
| Resumable transfers, held runs, and smaller first partitions without a retention | Ported, with [some changes](rebuilds.md#changes-in-the-port) |
| The adaptive transfer rate | Not ported; see [rebuilds](rebuilds.md#what-is-not-built) |
| Progress of `verify` and `_forcemerge`, the ballast, a gateway's `GOGC`, and Reno in place of BBR | Not ported |

## The default memory budget

The first port took half of the machine's memory, as `79917b8` did. **That was wrong for a node with little data:** three scripts that flood a default node and watch its resident size failed,
because the node now admitted requests for a budget of 62 GiB. Any user with several small nodes on one host would have seen the same.

What needs memory is the data. By [the sizing arithmetic](full-nodes.md#the-basis-of-the-sizing-guide), a full disk of 11 TB needs a budget of 13.5 GiB, which is 1/760 of it.
So the default is 1/512 of the disk, at least the earlier 1 GiB, and at most half of the memory. Nothing changes below 512 GiB. [Later measurements](memory-budget.md#full-nodes) doubled it.
