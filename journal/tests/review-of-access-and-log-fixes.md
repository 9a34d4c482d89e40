# Review of the fixes to access, the log, restores and tests

Model-labelled, by a model that wrote none of the reviewed code. Verdicts come from reading, except where a run is named. The review's own changes have had no second reader.

## Faults

| Fault | Fix | Test |
|---|---|---|
| A new index with a `deletion` record stopped the leader (reproduced). An empty `restore` stopped nodes. Malformed policies made `status`, `/metrics` and the list of policies answer 500 (reproduced) | The leader validates indices, templates and policies before it proposes them. Settings must be a result of the HTTP API's own resolution | `deployment`: `TestMalformedAdminRequestsEndNoProcess` sends about 340 requests, each with one changed field |
| With any gateway's certificate, an update with invalid JSON stopped the primary (reproduced). A stored invalid document would have stopped each primary that updated it | A node validates a gateway's writes, and logs and drops a frame with an invalid one | `TestMalformedAttemptsEndNoProcess`; `document`: `TestValidateWritesAcceptsExactlyTheLimitsOfTheAPI` |
| A retry with fewer writes than its logged request stopped the primary (reproduced) | It is answered as in doubt | `TestMalformedAttemptsEndNoProcess` |
| A repository query with a null index, or billions of shards (read) | Refused | `TestMalformedAdminRequestsEndNoProcess` |
| A user's deletion was acknowledged before other nodes had applied it, and so within the 100 ms in which a node with a hung disk still admits the user (read) | The acknowledgement waits for every live node, for at most 1 s | `frontend`: `TestRevocationIsAcknowledgedAfterEveryLiveNodeHasAppliedIt` |
| While states kept arriving at a node that needs over 100 ms for each, its backlog never ended, and every request got 503 (read) | A request proceeds after a confirmation that began after its arrival | `node`: `TestOverlappingBacklogsAdmitRequestsOnlyAfterAConfirmation` |
| An erasure on a full disk had no test | None needed | `wal`: `TestEraseHistoryOnAFullDiskFailsAndZeroesTheReusedSegment`, which fails without the zeroing |

Both validations start at finalization. Until then a gateway's certificate allows everything, and senders may have the previous release's rules.
Validating in `cluster.Apply` instead would have changed the results of stored Raft entries.

A write of 300 bytes costs about 1.8 µs more on a busy machine, on its connection's goroutine. Validating on the event loop would save the second decoding, but take that time
from every shard. Making the merge return an error would cost nothing, but would leave invalid JSON in the responses of other clients.

**Wrong guess:** that a log with one empty segment would record a range that its next start takes for a loss. `TestRestartsWithoutEntriesDamageNothing` passed unchanged.

## Left as it is

| Finding | Reason |
|---|---|
| The response time shows which names have a chosen password | A deleted fleet must get 401 without queueing, and a guess at a chosen password must queue. A fixed delay hides the difference only until a second request occupies the queue |
| A scanner whose chosen password was replaced by another chosen one costs one bcrypt comparison per node start, and gets 429 while that waits | A cheaper refusal would lift the limit on guesses, or need a fast hash that weakens the stored one. Replacing it by a generated password costs nothing |
| A gateway can send a request under another sender's request id, which nodes cannot attribute (read) | It reaches only shards on which it may write. There it can make that sender's retry report a wrong outcome, or receive a pending reply. A fix needs the origin bound to the connection |
| Frames from a node's certificate are not validated beyond their encoding | A node is trusted with replication itself |
| A change of users does not wait for gateways | Nodes cannot query them, and they have no disk that could hang |

## Strictness against `c95852f`

| Test | Verdict |
|---|---|
| The audit without a majority | **As strict.** The same arguments, interval and unchanged `check_availability.go`, plus a run with only the majority scenarios. `.ci/run` runs it in the step `timed` |
| The hot shard | **As strict** on isolation: no refusal and no queueing for other shards, now from 3,000 to unlimited connections. The hot shard's refusals are required only with unlimited connections, because admission no longer refuses below 4,096 |
| The purge | **As strict:** the same ids, counts and condition |
| The load generator | **As strict.** `client.go` and `endpoint.go` differ only by the routing option, which is off by default |
| `WaitUntil`, `verify` on 80 nodes, one connection per controller | As strict |
| Scenario assertions | Each can fail. The weakest is `bad-link`, which requires only that the node keeps a copy |
| Merged tests: the cut-off node, restarts under load, the silent rack with gateways | Every earlier assertion remains |
| Tests that became long or timed | All run in `.ci/run`. The step `race` omits the one long test under `internal`, of the conversion |
| Simulator exemptions for restoring shards | Justified: they apply only to shards that no seed had before, and new checks forbid any service until the restore ends |
| The retention check after a reset of ages; `isStranded` for restoring shards | Stricter |
| The second patch of "keep cursors valid after accepting data loss" | Justified: the product has a second check, and the mutation must remove both |
| `TestUnknownUserHashCostsAFullComparison` is deleted | Reversed with the design: see above |

## `cluster-pause`

It is no regression of the server. `4e7be89` was built with the restored generator, and ran alternately with this round's code, at a load average of 55 to 155.

| Seconds to drain | `4e7be89` | This round |
|---|---|---|
| Two cores | Not within about 100, three times | Not within about 100, three times |
| Requests/s during that backlog, of 6,000 offered | 2,994, 5,085, 2,651 | 3,156, 3,354, 4,405 |
| Four cores | 15, 14, 14 | 13, 16, 28 |

With its eased generator, `4e7be89` drained on two cores in 45 s (one run, at a load average of 42). So the published 17 to 21 s depended on that generator, and the collapse
under handshakes is unsolved in both. These runs show no gain from serving a connection's first request early.
