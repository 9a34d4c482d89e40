# A large atomic group blocked the feed at cluster version 2

**Found by** a model-run test of what [an earlier fix](feed-blocked-by-large-group.md) left open.
In an unfinalized upgrade from `4e7be89`, with a budget of 256 MiB, a group updated 16 documents of 2 MB. Every later feed request got 413.

**Cause.** The group exceeds the memory of a request. The fallback to key order needs `IgnoredSeqNo`, which cluster version 2 lacks.

**Fix.** A refused result keeps its cursor, and the reader opens a window that ends there. Every primary serves an open window in key order. At version 3 that window would need the term of its end,
but a cursor of version 2 has no term. A node that still runs `4e7be89` answers 413 as before.

**Test.** `TestFeedPassesALargeGroupAtClusterVersion2` fails without the fix.

**Cost.** Such a group arrives on several pages. No format changes.
