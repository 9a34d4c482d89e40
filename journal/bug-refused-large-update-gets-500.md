# A large update that the primary only refused got 500

**Found by** a model-run test of the fixes. With 24 clients, documents of 3 MiB and `--memory-budget 256MiB` on a busy machine, 1 to 9 updates per run got 500 without a fault. Three runs of `83201bd` had none.

**Cause.** A refusal for merge space never said that no earlier attempt was applied. After one attempt that took over 1 s, the sender stayed in doubt, and retried until the deadline.
`83201bd` has this too, but [the bound on large updates](bug-large-updates-exceed-budget.md) refuses more merges.

**Fix.** That refusal fences the earlier attempts under the conditions of any other refused retry: the no-op is committed, and the complete history lacks the request. With a paused replica that holds the merge space, the update now gets 429 after 3.5 s instead of 500 after 8 s.

**Checks.** 15,000 simulator seeds passed. Under pauses and kills, none of 101 updates with 429 was stored, and each of 4,046 with 200 was stored once.

**What remains.** The load above still gets 500s, and two runs with the fix had no fewer. The machine was then so busy that small writes timed out too, so the likely cause is an attempt in flight at the deadline. That was not confirmed.

**Test.** `TestRefusedMergeFencesOnlyARetryThatWasNeverLogged` fails without the fix.

**Cost.** One search of the history for each refused retry that is in doubt.
