# A search returned a part of an atomic group during the recovery of a tail

**Found by** a model-run test of the connectors. A routing value had 3 of its 7 documents.

**Cause.** The tail was an import, whose batches end anywhere.

**Fix.** The recovery holds back a routing value's changes until the last one, and the target merges each shard's page as one atomic group. Only refused changes still go through the import, which classifies them.

**Test.** `TestTailMergesEachRoutingValueAtomically` failed without the fix.

**Limit.** A routing value with over 10,000 unsent changes or 8 MiB is merged in parts. So is a page for a node of release 0.5.0, with a warning.
