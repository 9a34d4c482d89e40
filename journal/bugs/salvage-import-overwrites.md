# The import of salvaged documents undid later writes

**Found by** a model-run test of the operator's tools. A replacement and a deletion that were acknowledged after `accept-data-loss` were undone by the runbook's
import.

**Cause.** The new history counts versions from 1 again, and the import sent the old, higher ones.

**Fix.** Terms rise across histories. `salvage` writes each document's term as `_max_primary_term`, the import sends it, and the primary refuses to replace a
document or tombstone of a later term. The import lists those lines as rejected. Not built: omitting the versions, which loses clients' external versions; a
create, which ignores tombstones; and a read before each write, which races with clients.

**Tests.** `TestSalvageProcedureKeepsLaterWrites` follows the runbook on real processes, and fails without the primary's check. The expected lines of the
salvage tests have the new field.

**Cost and limits.** A new request parameter, in a wire field that external versions did not use. A node of an earlier release refuses the parameter, but as the
primary behind a newer node it ignores it. A deletion is protected only as long as its tombstone.
