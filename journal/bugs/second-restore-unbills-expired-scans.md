# A second restore removed expired scans from the bills

**Found by** a model-run test of the connectors. Scans that one restore had lost were uploaded again and expired. A later restore cut their invoice
from 20 to 0.

**Cause.** A row kept the highest `seq_no` that it ever had, including the marker of a lost key and numbers of a lost history. So every later restore
fetched it again.

**Fix.** A row has the `seq_no` of the version that it holds. The maximum had protected an interrupted repair, which
[`stale_keys`](interrupted-repair-keeps-stale-rows.md) now does. Rows that an earlier consumer has marked keep the marker until their next change.

**Test.** `TestSecondRestoreKeepsAScanThatWasUploadedAgain`, which I saw fail without the fix.

**Cost.** None.
