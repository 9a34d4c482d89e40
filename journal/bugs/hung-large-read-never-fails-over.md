# A hung disk was not noticed if the first read was large, or a scan

**Found by** a model-run test of the core. The disk of an otherwise idle primary hung. If the first request was a search, or an update of a 2 MB document, the shard's searches or writes
failed for all 40 s of the test, and health stayed green. `99148f8` has the search variant too.

**Cause.** The health report timed only the tasks of bounded reads. Scans, large reads and large lookups have no bounded duration, and a write that waits for one requests no sync.

**Fix.** `readMonitor` times each open and read of a table or log file, in pieces of at most 1 MiB. The disk is stalled if one of these and one such task have both lasted five failure timeouts.
Timing the tasks alone would evict a node for a long scan. Timing the reads alone would evict it for a background read that no request waits for.

**Test.** `TestHungReadOfAnUnboundedJobStallsTheDisk`, seen to fail without the check. With real processes, both variants now fail over after 3 s. The update variant depends on timing:
most runs fail over in 0.7 s with or without the fix. One run before the fix hung, and one after it took the 3 s.

**Cost.** Two mutex operations and two small allocations per file read, not measured. A read of more than 1 MiB takes several system calls.
