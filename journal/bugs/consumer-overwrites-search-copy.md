# A late consumer of an alias's former index overwrote newer documents in the search cluster

**Found by** a model-run test of aliases. After a move from 2 shards to 4, a restarted process set 53 of 100 parcels back to their former status.

**Cause.** The first process reads the whole new index without waiting for the others, and the search version counted changes in the order of their arrival, whatever their index.

**Fix.** The order of reading no longer matters. The search version starts with the index's generation, so a later index wins, also across databases.
The search cluster forgets a deletion's version, so `fill_outbox` also omits a key that a later index has, drops a former index's unsent change of a key, and takes over its doubt about unanswered requests.
That part needs a shared database. It costs three SQLite indexes, of which the one on `documents` is empty until the alias moves.

**Tests.** `TestLateConsumerOfAFormerIndexKeepsNewerSearchCopies` and `TestLateConsumerOfAFormerIndexRevivesNoDeletedSearchCopy`.
