# A snapshot directly after a restore reset the age of every document

**Found by** a model-run test of the operator's tools.

**Trigger.** A restored index with a retention is in a snapshot before the next tick of the retention clock, which takes up to a minute.

**Effect.** After a restore of that snapshot, the documents lived for a whole further retention.

**Cause.** The age pause of a restore ends with a tick. Until then `GetAgeStart` says that nothing ages, which `ExcludeAgePause` stored as the age zero.

**Fix.** `ExcludeAgePause` treats an open pause as ending now. The pause can start after the committed clock, so it computes the age first, and the stamp from that.

**Elsewhere.** The pause of a retention that was removed and set again had the same window, and the same fix covers it.

**Test.** `TestSnapshotDuringAnOpenPauseKeepsAges`.

**Cost.** None.
