# Snapshots stopped after a fast clock was corrected

A model-run test of backups found it. No run started, and `status` showed no problem.

**Cause.** The start time was computed once, with the wrong clock.

**Fix.** The wait computes it again each second, and keeps the earliest.

**Test.** `TestPolicyFollowsCorrectedClock`. Without the fix, the hourly run started after 9 hours. The finder's script passes too.

**Cost.** One evaluation of each cron expression per second.
