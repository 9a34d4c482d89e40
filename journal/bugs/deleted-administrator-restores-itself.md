# A deleted administrator created itself again through a node that returned from a partition

**Found by** a model-run test of access control. A cut-off node still knew the user. Requests that waited there for the control plane got 200 after the partition, recreated the user, and deleted an index.

**Cause.** A request was authenticated once, in the node's last known state. The handler then refreshed the state, and nothing compared the user with it.

**Fix.** Each change [carries its user](../checked-requests.md). The node checks that after its refresh, and from version 6 on the state machine checks it again.

**Test.** `TestChangeIsAuthorizedInTheStateInWhichItCommits` races 14 kinds of request with four changes of their user. `TestDeletedUserIsRefusedBeforeTheUpgradeIsFinalized` covers version 5.
