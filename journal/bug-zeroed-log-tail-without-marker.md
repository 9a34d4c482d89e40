# A zeroed last batch is not detected if log.synced is lost too

**Found by** a model-run test of what [an earlier fix](bug-last-log-batch.md) left open.
After a crash, the last batch of the log was zeroed and `log.synced` deleted. An index without replicas was green with 10 of 110 acknowledged documents. With the file kept, the count got an error.

**Cause.** Only `log.synced` proves that the last batch was synced. Without it every visible defect counts as damage, but a zeroed batch looks like unused space.

**Why it is open.** No remaining file proves that the batch existed. Treating every missing marker as damage was not tried. The case counts as the one old disk of the fault model.

**Test.** `tests/knownbugs/testdata/gaps/zeroed-log-tail-without-marker/repro.py`, which is expected to fail.
