# A replica's return made its healthy primary count as isolated

**Found by** a run of [unreleased work](../fixes-from-unreleased-work.md) in which a rack returned beside a slow link.

**Symptom.** Two healthy primaries lost their roles.

**Cause.** A primary counts as isolated if it has asked to remove two nodes that have worked since. A node that really was down, and then returned, counted as one of them.

**Fix.** A request no longer counts once its node has been down and has returned.

**Test.** `TestReturnOfAFailedReplicaDoesNotMakeItsPrimaryIsolated` failed without the fix.

**Cost.** None.
