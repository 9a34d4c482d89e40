# Porting the work on full nodes

`79917b8` was never released, and a whole merge conflicts in 144 files. Its work on the engine is described in [full-nodes.md](full-nodes.md), [twenty-machines.md](twenty-machines.md) and [sustained-rate.md](sustained-rate.md).

| Change | State |
|---|---|
| Frozen buffers commit in rounds; a lagging flush writes up to eight tables at once; small merges share one rate | Ported. Each writer reports to the detector of hung flushes, which is newer |
| Flushing starts at 384 MiB at most; the block and row caches have limits | Ported. They matter only above a budget of about 2 GiB |
| Routing filters get memory first, borrow from the write buffers, and load concurrently | Ported, with the problem in `status` and the alerts |
| The garbage sampler is paced, and samples fewer keys of a small run | Ported, onto the sampler that also counts expired records |
| A version keeps its tables' bounds in adjacent memory; closed views are pooled | Ported. The pool removes the invalidation of idle views |
| The memory budget follows the machine; the retained log and the scrub follow the disk | Ported |
| Resumable transfers, held runs and the adaptive transfer rate | Left to the work on rebuilds |
| Progress of `verify` and `_forcemerge`, the ballast, a gateway's `GOGC`, and Reno in place of BBR | Not ported |
