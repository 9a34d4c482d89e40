# The rollback of a migration left deleted documents in OpenSearch

**Found by** a model-run test of the connectors, with a rollback later than `--tombstone-retention` after a deletion. A reading of the guide found the second case.

**Cause.** The rollback copied only the change feed, which has no line for a purged tombstone. Also, OpenSearch forgets a deletion after 60 s, so a line that was imported later than that revived a document that a dual writer had deleted.

**Fix.** While OpenSearch is still blocked, `compare --list-deletions` lists what only it has, and the rollback deletes those documents at their version plus 1. The guide raises `index.gc_deletes` for the duration.
A restart of OpenSearch can still make it forget a deletion. The final comparison then fails, and the repeated command imports that deletion from the feed.

**Test.** `TestMigrationRollsBackPurgedAndConcurrentDeletions` runs the guide's command, and fails without either part.

**Cost.** The rollback reads OpenSearch's index once more.
