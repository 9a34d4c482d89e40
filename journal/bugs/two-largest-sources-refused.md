# Two sources of 16 MiB from one shard were refused

**Found by** a model-run test of `99148f8`, whose manual allows 32 MiB of sources per shard in one result. An `_mget` of two such documents got 400.

**Causes.** The engine counted keys and metadata toward that limit. In a search, it also counted the hits before `from` and the one after a sorted page, which the result does not have.

**Fix.** The limit counts only sources. With their keys they may have 48 MiB, which the largest search cannot exceed, and which fits a frame of `99148f8`.
A search that exceeds the limit first finds its hits without sources, and then reads those of its page, as a search of several shards already did.

**A wrong first answer** was to add the keys to the manual's limit.

**Elsewhere.** The total of 64 MiB already counted only the page's sources. Pages of the feed, a scroll and an export end early instead.

**Tests.** `TestKeysDoNotCountTowardTheLimitOfSources` and `TestHitsOutsideThePageDoNotCountTowardItsSizeLimit` fail without the fix.

**Cost.** A search that is refused reads twice more. It is still refused if a hit is written again between those reads.
