# The leads of cluster version 5

This is a model-run follow-up of [the second reading](tests/second-reading-of-version-5.md), and of the leads without a script in `tests/`.
The findings on log copies have [their own entry](bugs/accept-data-loss-skips-log-copy.md).

## The simulator's exemptions

Both now depend on one fact that the checker records when `accept-data-loss` commits: a sole member was verified under an incarnation that its node had not saved,
before `finalize-upgrade` or on a directory that was already known to be old. Before, one applied to a whole seed that started unfinalized, and the other to any marked sole member.

## Seeds

Of the seeds 20,000 to 49,999 at `dab23ecd`, 28840 failed by an error of the checker. A restoring primary had committed entries on both members, and crashed before it applied them.
A recovering copy applied them first, after the next primary had added a log copy, and the checker required that log copy to have them.
It now exempts a log copy that was never verified, but only if a replica applies an earlier term's entry that `min_in_sync_copies` other members have. With that, the same 30,000 seeds pass. The change needs a second reader.

Seeds 0 to 19,999 had passed shortly before the fixes landed. So did 15,000 seeds with log copies at `cfb90d65`, with 970 acceptances beside a log copy, 58 of them on its node.

## Can the copies prove a write without a commit mark?

No. The candidate rule was to confirm an entry that every member in the copies' saved states has. This schedule breaks it:

1. A, B and C are the members. A asks to add D, and then logs a deletion that reaches B and C, but not D.
2. The addition commits, and A, B and C crash before they learn of it.
3. D is promoted without the deletion, which was never acknowledged, and serves the document.

The three directories equal those of a crash right after an acknowledgement. Importing the deletion would repeat [the worst bug of the old salvage](record-merge.md).
The control plane could show that no term followed, but after `accept-data-loss` it no longer knows the members, so it cannot show that the write was committed.
The line therefore stays unconfirmed. `TestWriteJustBeforeACrashIsImportedOrNamed` has no wait, and requires that the write is salvaged, and is either imported or rejected with the remedy.

## Other leads

These were judged by reading. None loses data or gives a false answer within the fault model at cluster version 5.

| Lead | Verdict |
|---|---|
| A write in flight gets 500 before its `timeout` if all copies restart | Not changed. The answer, an unknown outcome, is true. A definite one needs the request history in each manifest, or a position in each retry and a scan of the log on disk |
| An unknown mapping parameter, or a `null_value` of the wrong type, is accepted | Not changed. It is a missing check, and has no effect |
| `_forcemerge` erases a suffix that a node saves meanwhile | That is the promised erasure |
| `wait_for_active_shards=2` does not count a log copy | It only waits longer |
| Imports through a primary of 0.4.0, and recoveries at version 4 | They end with `finalize-upgrade` |
| The image of a removed first controller may lead alone | The nodes' [floor](controller-floor.md) and their check of lost entries cover it |
| The open items of the tests of the identity, follow-up, request and last fixes | Those that lost data have an entry in `bugs/` with a fix |
