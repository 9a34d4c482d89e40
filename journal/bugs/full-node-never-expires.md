# A full node outside the in-sync set never expired its data

**Found by** a model-run test of the storage. A node below its disk reserve was paused for 3 s. A shorter retention then freed the other disks, but
not that one, and health stayed red.

**Cause.** A primary sends no entries to a busy copy that is not required, so the copy never got the expiry.

**Fix.** Sending the entries anyway was not built: the shard accepts writes without that copy, so the entries before the expiry need not fit. Instead
the primary has the copy replaced by an empty one, if it has been busy for 16 failure timeouts and documents have expired meanwhile. The node then
[deletes the old copy](damaged-copy-blocks-own-rebuild.md). Both steps need two verified members on live nodes.

**What remains.** A new primary does not know of an expiry that the copy missed before its term. It waits for the next one, unless all of the copy's
documents have expired. A shard with one other member keeps the copy.

**Test.** `TestBusyRecoveringCopyIsReplacedAfterAnExpiry`, which I saw fail without the fix.

**Cost.** Such a copy is transferred again instead of catching up.
