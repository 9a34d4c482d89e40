# Requests during concurrent changes

A `_bulk` during an index deletion ended several nodes. Each feature had its own tests, but none ran while the objects under it were replaced.

## One resolution per index name

A `_bulk` looked its index up again for an item without routing. After a deletion, two items of one atomic group reached two shards, and the forwarder
read past the end of the first request.

| Option | Verdict |
|---|---|
| A bounds check in the forwarder | Not built. It would have applied half of the group |
| Mark the group per shard | Not built, for the same reason |
| Resolve each name once per attempt | Built. It also keeps two writes of one key in order, and creates a missing index before the first item |

The same kind had two more cases. A 503 from the routing check failed one item and applied the other. A retry on a recreated index kept a
refusal from the deleted one. With `atomic=true`, an update whose result exceeds 16 MiB still fails alone, because that depends on the stored document.

## Wrong clocks

| Where versions are compared with the time | Verdict |
|---|---|
| The primary | Not built. `core` has no clock, and a retry on another primary could decide differently |
| The process that received the request | Built. It needs no change of the log or of the engine |

That process's own clock can be the wrong one, and would then refuse every state. The leader therefore adds its time to the frames of each session, and a process
extends the reading with its monotonic clock. It notices a jump of its own clock even without a leader. Beyond 5 minutes it skips the check and says so in its heartbeat.

`version_type=force` is one more `Condition`. We expected merges or the feed to compare versions somewhere, but all of them order by sequence number.

Both new settings are only entries of `other_settings`. A typed field would be dropped by a process that rebuilds the settings without knowing it, while the text stayed.

## Load balancers

| Option | Verdict |
|---|---|
| One long read timeout | Not built. A silent node would hold every write for that long |
| A list of the long requests | Not built. Each new route would have to be added |
| A list of the short ones: document requests and searches without `timeout` | Built |

Any failed request still makes nginx skip a node, so the nodes are listed again as backups that are never skipped. The size test found two more faults: a request line over
8 KiB got a 414, and the `Location` header of a long id turned an applied write into a 500.

## The endpoint test

One history per index would be exact, but a search is not atomic over shards, and its claims multiply the orders to try. Each parcel therefore has its own history,
which also holds every claim about the whole index. The end of a deletion and a creation by a write are transitions without a request. The second makes an empty
index always legal, so each round also has an index that writes may not create.

One wrong guess was in the test: it required the items of a group to be refused together. After a handoff, the log cannot reproduce the conflict of an item that wrote
nothing, and that item gets a 503. The model now requires that such an item would have had no effect.

After the last fix, a run of 20 minutes (seed 2, on a busy machine) passed with 300 rounds and 1,140,646 responses from all 81 routes. The same seed had failed before that fix.

| Fault | Found by | Test in `internal/httpapi`, unless named |
|---|---|---|
| A `_bulk` panics during a deletion | Known | `TestBulkResolvesAnIndexOnceWhileItIsReplaced` |
| `atomic=true` applies a state without its invalid scan | Known | `TestAtomicBulkWithARefusedItemAppliesNothing` |
| A version from the future freezes a document | Known | `TestVersionInTheFutureIsRefused`, `TestForcedVersionNeedsAdministrator`; `controller`: `TestSkewedClockIsDetectedAndReported`; `faults`: `TestLoweredVersionSurvives` |
| Idle feed polls disable all nodes in nginx | Known | `deployment`: `TestLoadBalancersAllowLongWaits` |
| A deleted index returns without its settings | Known | `TestDeletionProtection`; `compatibility`: `TestQuickStartAndThenParcelTrackingExamples` |
| A settings change is acknowledged for an index that is being deleted; a request for several indices gets a 400 after it changed some | Reading | `TestProtectionAndDeletionCannotBothSucceed` |
| A new index gets a template that was already replaced | Writing the model | `TestIndexGetsTheTemplateThatAppliesWhenItIsCreated` |
| A write that loses the creation of its index gets a 400 | Reading | `TestWriteThatLosesTheCreationOfItsIndexMayBeRetried` |
| A search or `_forcemerge` of a named index succeeds with no shards during its deletion | The endpoint test | `TestSearchOfANamedIndexIsNotEmptyDuringItsDeletion` |
| A process that lags answers `_refresh` from a deleted index | The endpoint test | `TestLaggingNodeDoesNotAnswerFromADeletedIndex` |
| A retried group takes its results from two indices | The endpoint test | `TestGroupTakesAllResultsFromOneIndex` |
| The feed and a new snapshot report an index as missing before its shards are fenced | The endpoint test | `tests/endpoints` |
| A password that a node had refused still gets a 401 there for a moment after it is set. Repeated refusals now share one refresh per 50 ms | The endpoint test, after 8 minutes | `auth`: `TestRefusedPasswordWorksOnALaggingNodeOnceItIsSet` |
| Creating a backup policy answers 200, not 201 | The endpoint test | `tests/endpoints` |
