# Long targets took memory outside their budget

**Found by** a model-run test of the fixes. Four clients sent scroll ids of 4 MB in the URL, each on a new connection. An empty node peaked at 244 to 351 of 256 MiB, against 106 MiB with the ids in the body.
That needs no password. Targets of 4 million commas took a node to 793 MiB. Both were unreleased regressions of [the fix for long scroll ids](long-scroll-id-in-url-gets-431.md).

**Cause.** A closing connection released its target's charge, but stayed reachable for the 2 s in which its input is discarded. And a list in the URL, which takes 16 bytes per element once it is split, was bounded only by the former limit of the headers.

**Fix.** Only the socket outlives the close. A list in a long target may have 20,000 elements, like one in a body. The peaks are now 92 and 140 MiB.

**Tests.** `TestClosingConnectionHoldsNoLongTarget` and `TestListInALongTargetIsLimited` each fail without their fix. The first also failed in 4 of 150 runs on a busy machine, because the contents of a `sync.Pool` survive one collection. With two collections and the same limit, it passed 150.

**Cost.** One more pass over a long target.
