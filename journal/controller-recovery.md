# Controller recovery on hashicorp/raft

## Problem

Raft assumes that a disk never forgets. A controller restored from an old image can vote twice in a term, or help elect a leader without an
entry that it acknowledged. hashicorp/raft has no hook for a recovery phase.

## Options

| Option | Result |
|---|---|
| Collect reports before `NewRaft`, preset its term and vote keys, wrap `NetworkTransport` (the plan) | Not built. `NetworkTransport` has no field for generations and no checksum, and a running controller must be able to recover again when it meets a higher generation for itself, left by an interrupted attempt |
| An own `raft.Transport` on the framed transport, with Raft started at once behind a filter | Chosen. The term floor is an injected empty append, and the step-down an injected `TimeoutNow` |

Responses to requests of the term in which a generation was learned are dropped, so safety does not depend on when the step-down runs.
Waiting for the lease and an election timeout would leave the cluster without a leader after every follower restart. With `TimeoutNow` the gap
was 13, 15 and 16 ms in three restarts. A controller in a crash loop still causes one election per start, and each gives nodes a new grace period.

An empty disk gets a new id, `name/random`, and messages name their target's id, so it cannot be mistaken for its predecessor. Raft refuses
two members with one address, which would force "remove, then add" and lose the intent if the leader died in between. Appending the id to the
Raft address allows "add, catch up, remove, promote", with each step derived from the configuration alone.

## Library behaviour worked around

Found by reading v1.7.2, not by a failing test.

| Behaviour | Measure |
|---|---|
| `VerifyLeader` counts non-voters, and responses to heartbeats sent before the call | An own batched round that asks voters for their term |
| The heartbeat fast path changes the term concurrently with the main goroutine | Not installed. Same-term heartbeats are answered by the transport and queued |
| A follower bounds the commit index by its last index, not by the matched prefix | The transport clamps it |
| Entries below an installed snapshot survive unless the store is "monotonic" | It is; late duplicate snapshots are not installed |
| Appends back off for up to 10 s after failures | The transport retries them itself |
| Heartbeats continue while the leader's disk hangs | They stop after 2 s |

## The model

`internal/core/rejoin/model_test.go` runs the production machine under a minimal Raft, with 3 and 5 controllers.

The first scheduler picked one random message per step, 3,000 steps per seed. It was slow (18 ms per seed), committed 2 entries per seed, and did
**not** catch "peer reports without generations" in 100,000 seeds. That failure needs a delayed append, a whole recovery and an election among
three different subsets. The second scheduler performs one action, then runs a random subset of controllers to quiescence and delays the rest:
0.3 ms and 8 entries per seed.

| Mutation (before the fix below) | First failing seed, old scheduler | New scheduler |
|---|---|---|
| Peer reports without generations | none in 100,000 | 2,365 |
| Storage nodes as witnesses | 266 | 1,012 |
| No term floor | 5,506 | 11,356 |
| No log bound | 1,068 | 10 |

**Bug found.** The 4,000 seeds of the test passed, but a longer run gave two leaders in one term at seed 23,614, with no mutation. A controller
counted as caught up once its log reached the bound, while its term was raised only by the next Raft message. Until then its disk was still old, and
it could report a low term as a witness for the next old disk. Now the recovery ends only when the term is durable, and the runtime raises it at once.
1,000,000 seeds passed afterwards, and the test runs 25,000.

Not modelled: membership changes during a recovery. The machine takes its witnesses from the configuration in the newest reported log, and only
integration tests cover that.

## Detecting lost entries

Outside the fault model, a node's only defence is to stop. The check compared the version of the node's last session with the leader's, and had two gaps:

| Gap | Effect | Fix |
|---|---|---|
| A state fetched from a peer bypassed the session | The node discarded the leader's lower versions, yet took them as applied. A barrier could confirm a read on a deposed primary, and a deletion could count as fenced | Peer states pass through the client, which drops a session's messages until that has reached the same state |
| A leader that had passed the node's version again accepted it | Deltas were applied to a different base. Their checksum covers only the shards that they change | Each command has a random id, which the state keeps |

The Raft term cannot serve as that id, because an old disk reuses terms. A hash chain would differ between controllers that replay an earlier release's log from different snapshots.
