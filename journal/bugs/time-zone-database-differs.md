# A histogram split one day in two if the hosts' time zone databases differed

**Found by** a model-run test of searches, with two offsets for `Asia/Almaty` on three nodes.

**Cause.** `time.LoadLocation` prefers the host's database to the embedded one. It also resolved the zone names in documents, so the postings of two copies could differ.

**Fix.** Package `dates` embeds its own copy of the database, and reads no other. Being in the repository, it does not depend on the compiler's release either. Postings of dates are [rebuilt](../date-and-number-parsing.md#stored-postings).

**Elsewhere.** A snapshot policy's schedule uses the host's database. That moves only the time of a snapshot.

**Test.** `TestZonesAreIndependentOfTheHost` fails without the fix.

**Cost.** 400 KB in the binary. A change of a zone's rules needs a release.
