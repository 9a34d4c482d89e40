# Two short bursts of read errors damage a copy, although all reads between them succeed (open)

**Found by** a model-run test. `tests/knownbugs/testdata/followup/two-read-errors-damage-copy/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** `Scrubber.ReportReadError` (`internal/scrub/scrub.go`) joins errors that are up to 10 s apart into one period, and neither a successful read nor a test ends it.

**Steps**

1. Store 40 MB in a shard without replicas.
2. Make the table reads of one request fail with EIO. Read other documents successfully for 6.5 s.
3. Make the table reads of one more request fail.

**Expected:** only those two requests fail.

**Got:** "copy is damaged: reads have failed for 5s", after over 120 successful reads. The shard is red until the whole copy is validated at `--recovery-rate`: 11 s here, and by calculation two minutes for 13 GB at the default rate. `status` meanwhile offers `accept-data-loss --allow-empty-primary`. With three copies, the primary fails over and is rebuilt. Nothing is lost.

**Repeated:** 5 of 5 runs.

**Control:** with only the second burst, all later reads succeed.

**Suggested fix:** before marking the copy, read the failed block again, or validate the copy while it serves, as the scrub does.

The script needs `strace`.
