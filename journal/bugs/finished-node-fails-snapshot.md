# A node that had finished its uploads could still fail the snapshot

**Found by** a model-run test of the fixes. A regression of [lost-manifest-stalls-snapshot](lost-manifest-stalls-snapshot.md).

**Trigger.** A node uploads its shards, and then gets 403 for 15 s while another node still uploads. The snapshot became `FAILED`. Before that fix it succeeded.

**Cause.** The check for a lost manifest repeated the whole upload attempt, with its limits on failures. Each successful check also counted as progress, which could keep failing uploads from reaching their limit of 30 minutes.

**Fix.** `waitForManifestLoss` only reads, ignores errors, and returns once the manifest is known to be missing.

**Elsewhere.** A node that restarts or becomes a primary must still read the manifest once, as before.

**Test.** `TestNodeWithoutPendingUploadsFailsNoSnapshot` fails without the fix.

**Cost.** A manifest that is lost while its primary cannot read the repository is uploaded only once that ends.
