# A large update that the primary only refused got 500

**Found by** a model-run test of the fixes. With 24 clients, documents of 3 MiB and `--memory-budget 256MiB` on a busy machine, 1 to 9 updates per run got 500 without a fault. Three runs of `83201bd` had none.

**Cause.** A refusal for merge space never said that no earlier attempt was applied. After one attempt that took over 1 s, the sender stayed in doubt, and retried until the deadline.
`83201bd` has this too, but [the bound on large updates](large-updates-exceed-budget.md) refuses more merges.

**Fix.** That refusal fences the earlier attempts under the conditions of any other refused retry: the no-op is committed, and the complete history lacks the request. With a paused replica that holds the merge space, the update now gets 429 after 3.5 s instead of 500 after 8 s.

**Checks.** 15,000 simulator seeds passed. Under pauses and kills, none of 101 updates with 429 was stored, and each of 4,046 with 200 was stored once.

**Second cause.** The load above still got 500s. The primary bounds its queue by the size of the requests, and a small update of a large document takes long. So updates were still queued at their deadline.
With 160 clients on one shard and two cores, 480 of 557 updates got 500, and 458 of those were not stored.

**Second fix.** After a large merge, the primary refuses the queued updates that have waited 2 s, with the same fence. The sender retries for 2 s, and then answers 429. That load now gets 919 times 429, 339 times 200 and no 500.

**What remains.** An update that is queued or being committed at its deadline has an unknown outcome, as documented. That takes a `timeout` below about 5 s, or a stall.

**Test.** `TestRefusedMergeFencesOnlyARetryThatWasNeverLogged` and `TestUpdatesThatWaitBehindLargeMergesAreRefused` each fail without their fix.

**Cost.** One search of the history for each refused retry that is in doubt. An update with a long `timeout` gets 429 where it used to wait.
