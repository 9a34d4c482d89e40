# A hung repository mount could end a node

**Found by** a model-labelled reading of [unreleased work](../fixes-from-unreleased-work.md).

**Symptom.** None was observed. By that reading's calculation, a restore from a hung mount reaches the Go runtime's limit of 10,000 threads in about 20 hours, which ends the process.

**Cause.** Each stalled file system call was abandoned with its thread, and repeated.

**Fix.** At most 1,000 calls per `--repository-path` are unfinished. Further ones fail as an outage, and are retried.

**Test.** `TestHungMountBlocksABoundedNumberOfThreads` blocks calls on a named pipe. It failed with the limit disabled.

**Cost.** If 1,000 calls never return, even after a new mount, the node needs a restart to use that path. The error says so.
