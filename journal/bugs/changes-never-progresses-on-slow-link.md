# `syncset changes` made no progress over a slow link

**Found by** a model-run test of the clients. At 8 Mbit/s, ten concurrent pages of 8 MiB all exceeded the timeout, and were requested again unchanged, until the command failed.

**Cause.** The page size was fixed. Only the export reduced it.

**Fix.** A timeout in a response's body divides the page size by 16, and does not count toward `--retry-timeout`. A full page that arrives quickly doubles it again, so one stalled response does not slow a follower for ever.

**Test.** `TestChangesReducesAPageThatExceedsTheTimeout`.

**Cost.** Each reduction first wastes one timeout of a minute.
