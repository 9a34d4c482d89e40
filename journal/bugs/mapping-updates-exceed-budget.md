# Concurrent updates of large mappings exceeded the memory budget and their timeout

**Found by** the first runs of `tests/searchfuzz`. 48 small updates of one large mapping took a node with a budget of 256 MiB to 648 MiB. A separate probe reached 1,514 MiB with 32 creations that each added a field to a large template. One update of 95 nested levels used 2.1 s of CPU time after its timeout. An index with 0.9 MB of dotted names refused every update, because the merged mappings had 2.4 MB; no release had that last defect.

**Cause.** Only the body was reserved, not the trees of the stored mappings. Each lookup of a parameter scanned all fields below its object. The merge nested every dotted name.

**Fix.** An update, or a creation with mappings, reserves memory for each level of each name first, and checks its deadline between its steps. A parsed object keeps its parameters without its properties. A large result keeps its dotted names.

**Test.** `TestMergeIntoLargeMappingsNeedsFreeMemory` and `TestLargeMappingsKeepTheirDottedNames` in `internal/httpapi`, and `tests/searchfuzz` with `-first-seed 200 -seed-count 130`.
