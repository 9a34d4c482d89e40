# Snapshots stopped after a fast clock was corrected

A model-run test of backups found it. No run started, and `status` showed no problem.

**Cause.** The start time was computed once, with the wrong clock.

**Fix.** The wait computes it again each second, and keeps the earliest.

**Test.** Only the finder's script, which passes now. There is no Go test, because the scheduler's clock cannot be stepped in one.

**Cost.** One evaluation of each cron expression per second.
