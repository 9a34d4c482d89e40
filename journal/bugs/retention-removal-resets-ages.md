# Removing and setting the retention takes up to a minute from the ages of documents (open)

**Found by** a model-run test. `tests/knownbugs/testdata/disks/retention-removal-resets-ages/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** `pauseAgesWithoutRetention` (`internal/core/cluster/age_pause.go`) starts the pause at the committed retention clock. Under a long retention that is up to a minute behind the leader's reading. The pause ends at a tick that includes this difference, so `shiftStamp` counts time from before the removal as paused.

**Steps:** Write a document under a retention of 90d. After 36 s, remove the retention and at once set 40s.

**Expected:** The document expires at an age of 40 to 45 s.

**Got:** It expires at an age of 76 s. The error is at most a minute for each removal, so it exceeds the bound only for a new retention below about 8 minutes.

**Repeated:** 2 of 2.

**Control:** If the retention is shortened directly, the document expires at an age of 42 s.

**Suggested fix:** Let the leader commit a tick immediately before the change that removes a retention.
