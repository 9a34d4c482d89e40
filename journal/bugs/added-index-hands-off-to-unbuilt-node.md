# Adding a secondary index moves primaries to a node that still builds an earlier one, and searches that worked get 503 (open)

**Found by** a model-run test. `tests/knownbugs/testdata/followups/added-index-hands-off-to-unbuilt-node/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** 168d8e9c. `AwaitsPostings` (`internal/core/placement/postings.go`) is false if the primary lacks any postings. After the addition every primary does, so balancing at once hands the building node its share.
That node lacks the earlier entry too, and keeps its primaries. At the target's size the build takes hours.

**Steps:** Stop n3, add an entry on `order`, wait for the build, and start n3. While it builds, add an entry on `depot`. Search by `order`.

**Expected:** The searches succeed, because n1 and n2 have those postings.

**Got:** Within 0.3 s, n3 leads two shards. Searches get 503 `secondary_index_building_exception` until it has built them, 12 s for 400 MB.

**Repeated:** 3 of 3. It does not show while the primaries run a0859184, which reports no missing postings.

**Control:** Without the second entry, no search fails.

**a0859184:** Fails from the node's return on. This is a gap in the fix, and no regression.

**Suggested fix:** Exempt only drains when the primary lacks postings. Balancing can always wait for a member without them. Or report the ids of the missing definitions.
