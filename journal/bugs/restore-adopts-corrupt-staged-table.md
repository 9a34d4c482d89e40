# A restore adopted a corrupt downloaded table

A model-run test of backups found it. After a restart and one flipped bit, the shard turned green, acknowledged a write, and turned red.

**Cause.** A staged file was trusted by its name.

**Fix.** `ListUnstagedTables` computes the hash of each staged file, and lists a bad one for another download.

**Test.** `TestStagedTablesOutlastARestartButNotTheEmptyCopy` now corrupts a file. It failed on the commit before the fix.

**Cost.** Each repeated attempt of a restore reads its staged files from the local disk.
