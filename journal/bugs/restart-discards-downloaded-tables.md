# A restart in the last phase of a shard's restore discards all its downloaded tables

**Found by** a model-run test of the backups, on `99148f8`.

**Cause:** `internal/engine/install.go` `receiveParts` unstages all tables (`storage/staged_tables.go` `AdoptRun`) before it reads the record stream. Only staged files survive a restart.

**Steps:** Delay the GET of the shard's `.records.` file, and kill and restart the node.

**Expected:** No complete table is downloaded again.

**Got:** 7 of 7 are. The restore still completes.

**Repeated:** 3 of 3.

**Control:** A restart during the last table repeats 1 of 7; exit 0.

**Fix.** `InstallStaged` reads the record stream first, and adopts the staged tables afterwards. A failed download of that stream also discarded them.

**Test.** An added step of `TestStagedTablesOutlastARestartButNotTheEmptyCopy`.

**Cost.** None. A crash between the renames and the commit, which involves no download, still repeats the shard. Hard links would close that window, but a data directory need not support them.
