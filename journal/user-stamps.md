# Merging users by stamps

## The problem

Seven model-run tests made revoked credentials work again after a failover. Release 0.5.0 recorded no deletion. It inferred one from a user's absence, its owner, and state
versions of two clusters. Each inference had a counterexample: a restore brings a third cluster's versions, a new index has no record of the last copy, and a source can return to disk images.

## The design

A name has at most one user, and a set of revocations that only grows. The state machine computes both when it applies a change (`core/userstamp`).

- A user's identity is the cluster that created it, and a number that rises when that cluster creates the name again. A deletion revokes the identity.
- Each password, and the list of grants, has a fingerprint. A change revokes the fingerprints that it replaces. A client that sets a revoked value again gets its next generation.
- Only the last four revoked values are listed. Older ones are revoked by their change number, which also hits a value that another site has set concurrently with them. That user is named.

`usermerge.MergeRecords` unites the revocations of two records, and keeps what is left. Replication, the tail and restores all call it. They differ only in whose password stays if both sides have set one.
The plan around it (`core/standby/user_plan.go`) commits revocations first, and postpones the one that would remove the last administrator.

## Options that were dropped

None of these was built.

| Option | Why not |
|---|---|
| A version vector per user, by cluster | A source that returns to disk images uses its counters again. By leadership it is correct, but grows without bound |
| One causal context per cluster, without tombstones | A namesake that a site has seen and refused would count as deleted, so a failback would delete `admin` |
| The last change wins, for the whole user | A change of the grants brings back the password that the other site has revoked |
| Stamp all users in `finalize-upgrade` | The sites finalize at different times, so their stamps would differ. A stamp is derived from the password hash instead, on which they agree |
| Expire tombstones | It breaks the guarantee silently. They count toward the 40 MiB of all users instead, which is roughly 400,000 deleted names beside 100,000 users |

## Version 5

A cluster that can still roll back stores no stamps. The old rules therefore remain in `users_version5.go`, for a pair with a site at version 5, and for the first copy or the tail after that.
A finalized standby filters their result through its own revocations. Their bugs remain for a failover that precedes the first copy with stamps. The file can go when version 6 is the oldest.

## Wrong guesses

- Tombstones by identity seemed to replace the hashes of the names that a promoted site has deleted. An existing test showed otherwise: an operator deletes a name, and the tail brings an unsent user of that name, which this site has never seen.
  The hashes stay, and such a user is revoked if its creation was unsent. That is the one remaining use of a state version in a merge, and both compared versions are the source's.
- Full stamps took a snapshot from 85 to 122 bytes per user, beyond a test's limit of 100. A user that was never changed now stores only its identity.
- Once absence no longer meant deletion, a standby kept the users that its source had lost, and neither site could delete them. They now lose their owner.

## Cost

A new user takes about 12 bytes more, a changed one 38, and each listed revocation 13. Requests are authenticated as before.

With 99,000 users on a busy machine, one run each: a change reached the standby in 2.1 to 2.8 s, and in 2.2 to 2.3 s with 0.5.0. The first copy took 32 s instead of 14 s, because each command plans all remaining users again.

## Tests

The model in `core/usermerge` has three sites on the real state machine, with upgrades in any order, partial and delayed copies, promotions, tails, restores and disk images. It tracks revocations apart from the records.
It passed 1,000 seeds of 200 steps, and CI runs 100. `tests/mutation` has ten mutations for it. `TestUsersAreReplicatedWhileTheSitesAreUpgradedOneByOne` starts both sites and the replicator from 0.5.0.
