# Without a majority, the crash of a move's target stopped a green shard

A model-run test followed a lead from [the same bug on a yellow shard](non-member-blocks-healthy-shard.md). It killed two of three controllers during a
move, and the move's target after it had caught up. The shard's three members worked, but it served nothing.

**Cause.** The primary had asked for the target's addition, and no leader could commit or void that request.

**Fix.** A primary asks for the addition of a non-member only after a barrier, begun after the copy caught up, has confirmed the leader's quorum. Until then no
request exists, so the copy's failure simply ends the addition. A request that was sent still keeps its copy required until `config_version` rises.

**Test.** The scenario `addition_without_majority` failed without the fix. A primary treats a move's target like any other recovering copy, so it covers both.
The original case passes on real processes.

**Cost and limits.** See the other entry.
