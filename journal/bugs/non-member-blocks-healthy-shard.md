# Without a majority, the crash of a non-member stopped a healthy shard

A model-run test of the protocol let a removed copy catch up while the controllers were down, and then killed it. Every write got 500 and every read 503,
although both members worked.

**Cause.** The primary asked for the copy's addition although no leader could commit it. Only a higher `config_version` ends such a request, so the copy stayed
in the required set.

**Fix.** A primary asks for the addition of a non-member only after a barrier, begun after the copy caught up, has confirmed the leader's quorum. Until then no
request exists, so the copy's failure simply ends the addition. A request that was sent still keeps its copy required until `config_version` rises. Testing for
a session instead would not do: a leader keeps its sessions for a while after it has lost its majority.

**Test.** The simulator's scenario `addition_without_majority` failed without the fix. The barrier shifted the random numbers of `hazard_24_damaged_copies`,
whose `corrupt-copy` then drew an already dropped copy and left the listed one intact. That command now corrupts every copy of the node; the scenario's expected
output is unchanged.

**Cost and limits.** Each addition takes one more round trip to the leader; a node's shards share it. A window remains: if the majority fails between the
barrier and the commit, the request may have committed, so the copy counts as a member and its crash stops the shard. The primary cannot tell the two outcomes
apart. No format or message changes.
