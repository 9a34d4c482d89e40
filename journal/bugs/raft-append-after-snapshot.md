# One lost response after a snapshot keeps a controller from appending

**Symptom.** A model-run review found it. The leader sent the same snapshot without end.

**Cause.** The library looks up an append's previous entry in the log, unless it is the last one. After a snapshot the log lacks it.

**Fix.** The transport removes from each append what the local snapshot covers, together with the check of the previous entry. Those entries are
committed, so they match.

**Test.** `TestAppendAfterCompactedEntryIsAccepted` failed without it.

**Cost and limits.** None.
