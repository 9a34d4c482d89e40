# The snapshot that is kept after a data loss satisfies the read-back

**Found by** a model-run test of the fixes.

**Severity:** low to medium: loses a backup, not live data. REGRESSION of d0a9fa1.

**Promise:** docs/backup.md: "While no later snapshot is readable, the old one stays".

**Trigger:** S0, S1, `accept-data-loss`, writes, S2, S3. S3 is corrupt. S0 and S2 expire in one check (the script lowers `max_count`).

**Effect:** S2, the only readable backup of the writes after the loss, is deleted.

**Cause:** `groupExpiriesByIndex` lists the protected S1 as a successor, and one readable successor permits all deletions, including that of the newer S2.

**Repeated:** 2 of 2. The control and a14b9e9 pass (1 run each). 99148f8 fails this script through the fixed policy-trusts-corrupt-metadata; a corrupt data file was not tried.

**Fix.** If a snapshot follows the last expired one, only those after it count as successors. The script then passes.

**Test.** `TestKeptSnapshotIsNoSuccessorOfANewerOne` fails without the fix.

**Cost.** None.
