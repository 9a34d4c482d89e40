# Health is never reported as better than it is

Every interface computed health from the node's copy of the cluster state. That state is only current while a leader exists, and it
records neither full disks nor the results of requests.

## Rows, tests and the released binary

Each test was run with `SYNCSET_TEST_EXECUTABLE` set to a build of `c95852f`, and failed there.

| Fault | Test | What `c95852f` gave |
|---|---|---|
| Green and all nodes up, without controllers | `tests/operations` `TestHealthWithoutControllersCountsNoSilentNode` | `Health: green` for the 90 s of the wait |
| Refused writes counted as writes | `TestRefusedWritesAreNotCountedAsWrites`; `tests/browser` `TestStatusPageThroughOutages` | `Health: yellow`; the page was yellow |
| `verify` omits the copies that it skips | `TestVerifyCountsTheCopiesThatItSkips` | `OK: 8 copies of 4 shards match`, of 12 |

These further faults of the kind have in-process tests, which cannot run against a binary. An earlier prototype reproduced the first two; the rest come from reading the code.

| Fault | Test |
|---|---|
| A node with a blocked event loop was ready, and its `/metrics` and status hung | `TestLocalQueryFailsWhileTheEventLoopIsBlocked`, `TestEveryInterfaceReportsTheObservedHealth` |
| Green while full disks refused writes | `TestEveryInterfaceReportsTheObservedHealth` |
| A node that reached neither a controller nor a peer was ready | The same |
| Without a leader, one silent replica stops a shard's writes, but the status said that it serves them | The same |
| `_cluster/health` was always green for a user whose grants match no index, such as the advised `read:none` | `TestClusterHealthCoversIndicesThatTheUserCannotRead` |
| No metric counted the failed items of a `_bulk` | `TestRefusedWritesAreNotCountedAsWrites` |

## Choices

- `cluster.Observation` overlays the state for reports only. Committing full disks to the state would have needed the new cluster version, and a leader.
- `_cluster/health` learns of full disks from the leader's reply to the state refresh that it already sent. Asking for the leader's whole status would make it
  probe all controllers for every health check of 20,000 clients. Nodes probe each other only without a leader, at most once a second.
- `_cluster/health` has no value "unknown", and in OpenSearch red means a missing primary. So it is yellow without a leader or with refused writes, where `status` says unknown or red.
  It does not see failed requests under overload; `status`, the page and `SyncsetOperationsFail` do.
- Outcomes are counted in the HTTP layer. The node never sees a request that the memory budget or a missing index refuses.
- Each node records the timeline from the deltas that it receives, so the page has one even if every controller is dead.

One mistake: `TestReplyWaitsForRemovalAndStaleCopyIsNotPromoted` took red health as proof that the leader had committed two failures. The probes now report
them earlier, so the test also waits for a leader.

## Faults of `4e7be89`

| Fault | Cause | Fix | Test |
|---|---|---|---|
| "6 of 6 up" after a node restarted without a leader | It answers queries although it has no state | Its report says so, and a state version of 0 counts as down | `TestNodeThatRestartsWithoutALeaderIsNotUp` |
| Gateway traffic shown as 0 without a leader | Only the leader collects it | Unknown whenever a node has a gateway connected. Calling it unknown without that condition would blank the charts of clusters that have no gateways | `TestStatusPageShowsUnknownFiguresAsGaps` |
| "no other live node can take a copy" during the rebuild delay | The down node still occupied its rack | The question is asked for the time after the delay | `TestDownNodeWithARackMateWaitsForItsRebuild` |
| Commands with placeholders | | Shards and nodes are named, and quoted for a shell | `TestAdviceForALostShardCanBePasted` |
| A fall to zero after a pause | The first poll after it has no reports | A gap if over a tenth are missing. Requiring all would blank the charts whenever one node of 150 is slow | `TestStatusPageShowsUnknownFiguresAsGaps` |
| Green with 2 of 5 controllers; "and N more" | | Yellow; a button | The same; `TestStatusPageThroughOutages` |
