# Merging users by stamps

## The problem

Seven model-run tests made revoked credentials work again after a failover. Release 0.5.0 recorded no deletion. It inferred one from a user's absence, its owner, and state
versions of two clusters. Each inference had a counterexample: a restore brings a third cluster's versions, a new index has no record of the last copy, and a source can return to disk images.

## The design

A name has at most one user, and a set of revocations that only grows. The state machine computes both when it applies a change (`core/userstamp`).

- A user's identity is the cluster that created it, and a number that rises when that cluster creates the name again. A deletion revokes the identity.
- Each password has a fingerprint. A change revokes the fingerprints that it replaces. A client that sets a revoked value again gets its next generation.
- A list of grants is identified by the leadership that set it and a rising number, so the revoked lists form a version vector. Only a user's first list is identified by its content.
- Only the last four revoked passwords, and the last 16 leaderships, are listed. Older values are revoked by their change number, which also hits one that another site has set concurrently with them.
  Such a password stops working, and the user is not named. Such a list is in doubt: the merge intersects it with the other one, and names the user.

`usermerge.MergeRecords` unites the revocations of two records, and keeps what is left. Replication, the tail and restores all call it. They differ only in whose password stays if both sides have set one.
The plan around it (`core/standby/user_plan.go`) commits revocations first, and postpones the one that would remove the last administrator.

## Options that were dropped

None of these was built.

| Option | Why not |
|---|---|
| A version vector per user, by cluster | A source that returns to disk images uses its counters again. By leadership it is correct, but grows without bound. Grants now use that, cut off at 16 entries |
| One causal context per cluster, without tombstones | A namesake that a site has seen and refused would count as deleted, so a failback would delete `admin` |
| The last change wins, for the whole user | A change of the grants brings back the password that the other site has revoked |
| Stamp all users in `finalize-upgrade` | The sites finalize at different times, so their stamps would differ. A stamp is derived from the password hash instead, on which they agree |
| Expire tombstones | It breaks the guarantee silently. They count toward the 40 MiB of all users instead, which is roughly 400,000 deleted names beside 100,000 users |

## Version 5

A cluster that can still roll back stores no stamps. The old rules therefore remain in `users_version5.go`, for a pair with a site at version 5, and for the first copy or the tail after that.
A finalized standby filters their passwords through its own revocations. Once both sites are finalized, each equal replica takes its source's stamp before any merge. Their bugs remain for a failover that precedes the first copy with stamps. The file can go when version 6 is the oldest.

## Wrong guesses

- Lists of grants were first identified like passwords, by content and generation. Salts make passwords unique, but two sites can set the same list, so one site's revocation hit the other's change.
  And dropping a password in doubt is safe, while dropping a list in doubt keeps the other, wider one. The model passed 1,000 seeds with both bugs, because it never set a value twice, and replaced whole lists.
- A plain version vector with the current list in it would keep a standby's extra entry forever, and make every later change of the source a conflict. So an intersection that equals one side's list takes that side's stamp.
- Tombstones by identity seemed to replace the hashes of the names that a promoted site has deleted. An existing test showed otherwise: an operator deletes a name, and the tail brings an unsent user of that name, which this site has never seen.
  The hashes stay, and such a user is revoked if its creation was unsent. That is the one remaining use of a state version in a merge, and both compared versions are the source's.
- Full stamps took a snapshot from 85 to 122 bytes per user, beyond a test's limit of 100. A user that was never changed now stores only its identity.
- Once absence no longer meant deletion, a standby kept the users that its source had lost, and neither site could delete them. They now lose their owner.

## Limits

- A site that keeps its own user of a name passes on which of the namesake's lists were replaced, but not the new list. A third site that has changed that namesake's grants concurrently loses the revoked grant only when it merges with a site that has the user.
- If more than 16 leaderships have changed one user's grants between two merges, the merge intersects although no change was concurrent.

## Cost

A new user takes about 12 bytes more, a changed one 38, and each listed revocation 13. Requests are authenticated as before.

With 99,000 users on a busy machine, one run each: a change reached the standby in 2.1 to 2.8 s, and in 2.2 to 2.3 s with 0.5.0. The first copy took 32 s instead of 14 s, because each command plans all remaining users again.

## Tests

The model in `core/usermerge` has three sites on the real state machine, with upgrades in any order, partial and delayed copies, promotions, tails, restores and disk images. It tracks revocations apart from the records.
Clients add and remove single grants, set revoked ones again, and make up to 60 changes in a row, under changing leaderships. Another run finalizes each site before any step of two failovers.
CI runs 100 seeds. `tests/mutation` has 13 mutations for it. `TestUsersAreReplicatedWhileTheSitesAreUpgradedOneByOne` starts both sites and the replicator from 0.5.0.
