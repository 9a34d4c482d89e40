# A midnight policy skips a day where daylight saving time omits midnight (minor)

**Found by** a model-run test of clock changes, on `99148f8`.

**Promise broken.** None explicitly: `docs/backup.md` does not say what happens in an omitted hour. The behaviour is inconsistent, because an
omitted 02:00 does run, and the skipped day is not scheduled and so cannot become overdue.

**Cause.** `ComputeNextTime` (`internal/backup/schedule/schedule.go`) returns the result of `SpecSchedule.Next` of `netresearch/go-cron` v0.15.1,
whose handling of an omitted hour misses hour 0.

## Steps

1. Set the wall clock of all processes to 8 s before the transition of America/Santiago on 2024-09-08.
2. Create a policy with `0 0 * * *` in that zone.

**Expected.** One snapshot at the transition, as for Europe/Paris.

**Got.** None. The next run is 23 h after the transition, so 47 h separate two daily backups.

With the real clock (January 2027), `_explain` shows the same for `0 0 5 9 *` in America/Santiago, `0 0 28 3 *` in Asia/Beirut and
`15 2 3 10 *` in Australia/Lord_Howe: the next run is in 2028.

**Repeated.** 3 of 3 runs.

**Control.** `--control` uses `0 2 * * *` at the transition of Europe/Paris: 0 of 3.

The offset applies only to child processes: `Process.set_clock_offset` in `../cluster.py` redirects their `clock_gettime` through
`/proc/PID/mem` (Linux, x86-64). The machine's clock and the binary are unchanged, and the control installs the same function.

**Fix.** `findNextRun` lets the library evaluate local times without a time zone, and converts them itself. An omitted time gets the offset from before the transition. A repeated time runs once, unless the expression matches every hour.

**Also fixed.** `30 2 * * *` in Europe/Paris ran twice on the night when daylight saving time ends.

**Test.** Nine added cases of `TestComputeNextTime`.

**Cost.** None.
