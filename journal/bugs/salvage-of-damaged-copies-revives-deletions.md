# Salvage of damaged copies revived deleted documents

**Found by** a model-run test of the manual's procedures on real processes.

**How it showed.** Two copies had one bad block each, and a third had missed 300 deletions whose tombstones were purged. The import brought all 300 back, and exited with 0.

**Cause.** A record's absence counted as a purge only in a copy without any bad block.

**Fix.** A document is unconfirmed if a damaged copy has purged tombstones that every copy with the document has missed. Copies that have seen the same purges still fill each other's gaps.

**Test.** `TestModelOffersNothingThatADamagedCopyHasPurged`, and `TestOutdatedCopyRevivesNothingThatAnIntactCopyHasPurged`, whose last case had expected the revival.
