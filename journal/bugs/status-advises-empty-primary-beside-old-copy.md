# `status` advised an empty primary beside an intact outdated copy

**Found by** a model-run test of the operator's tools. Two disks were lost while the third node's copy was being rebuilt. `status` offered only a restore or an empty shard, although that node still had 5,000 documents.

**Cause.** A rebuild lists an empty copy in place of the outdated one, and the advice considered only listed copies.

**Fix.** The remedy first names each unlisted copy that is ahead of the best listed one, with the `salvage` command. Continuing from such a copy was not chosen: it would be a new kind of promotion, and the copy's history is not known to be the shard's.

**Test.** `TestStatusNamesAnUnlistedCopyOfAnUnavailableShard`.
