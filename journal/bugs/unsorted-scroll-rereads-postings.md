# An unsorted scroll read the postings of all matches for each page

**Found by** [a model-run test](../tests/secondary-indexes.md). The results were correct.

**Trigger.** A scroll used a secondary index without a sort, or with `sort: _doc` as the clients' scan helpers do, and its filter lacked a value for the entry's last field.

**Cause.** Such a scroll pages in id order, but the postings are ordered by that field first. Each page therefore selected from all matches. With 100,000 matches, a page of 10 hits took 75 ms of CPU time, and a count 46 ms.

**Fix.** One scan finds the next 32,768 keys of a node, which keeps them for the scroll's later pages in a sixteenth of its memory budget. Each page reads and evaluates the current documents of its keys. A node without those keys scans again,
so a scroll id still works anywhere and forever. The cost is still quadratic in principle, but a node's work limit of 2 million postings allows at most 62 scans, instead of 2,000 for pages of 1,000.

**Rejected.** Paging in the order of the postings needs no cache. But a document whose last field changes between two pages would be missed or repeated, and a scroll promises each document exactly once.
Paging shard by shard helps only if each shard has few matches. Both were compared by reasoning only.

**Tests.** `TestScrollInIDOrderScansOnceForManyPages` fails without the fix, and replaces the script. `TestScrollReturnsCurrentMatchesExactlyOnce` changes and deletes documents between the pages.
