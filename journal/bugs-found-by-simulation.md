# Bugs found by the model and the simulator

The model and the simulator were written apart from the state machines, by a model that had not written them. Seeds refer to
the simulator at the time; its random choices have changed since, so the lasting reproductions are the scenarios named here.

## Safety

| Bug | Found by | Root cause | Fix |
|---|---|---|---|
| A committed no-op is overwritten | Spin, at 3 terms, 2 restarts, one old disk | A seal can overtake the configuration that promotes the sealed copy. The copy answered with an empty log, then became primary and appended its no-op, so its answer was no longer true | A sealed primary defers its no-op. The state machine had the same order of steps. Spin mutation `NOOP_WHILE_SEALED` |
| Writes evaluated against another key's document: wrong versions and false conflicts | Seed 1, in the first run | When several batches shared one lookup, the offset into its results advanced by `len(batch.writes)` after the evaluation had cleared that field | Read the length first |
| A write applied twice, or after "not applied" (P8) | 7 of 100,000 seeds, after the slow-link fault was added and the fault mix changed; none in the 150,000 before | The network duplicated an attempt. The primary executed the first and restarted. The new process had forgotten the attempt numbers, and refused the duplicate as not executed, so the sender retried without the in-doubt mark. The design's throw-away model had not covered duplicated attempts | An attempt names the primary's incarnation, and a later process answers "in doubt". Scenario `duplicate_attempt_after_restart` |

## Liveness

| Bug | Found by | Root cause | Fix |
|---|---|---|---|
| 40 control-plane entries a second, forever, and no replacement placed | 4 of 4,000 seeds | With two failed members of three, neither can be removed. The primary asked again after each version, and placement gets no change in an entry that already has one for the shard | The primary never asks for a member that is marked as failed. Scenario `failed_members_above_minimum` |
| A drain never finishes | 1 of 40,000 seeds | A balancing move and a drain each discounted one member of four, so the planner waited for a fifth node | A draining holder cancels the move |
| A primary that reaches the controllers and no node stays primary | About half of the seeds that isolated a node permanently, as soon as that check existed | An idle primary times nothing, and requests for it could not reach it. Every earlier partition had healed, which hid this | Forwarding nodes report unanswered attempts, and the leader makes the reported node contact its members. Scenario `idle_primary_cut_off_from_nodes` |
| The same, with replicas that had failed recently | 30 of about 17,000 seeds after that fix; then 11 of 25,000; then 2 in the first 53,000 of a longer run | Isolation was judged once, and counted only accused nodes without a recent failure. My first two fixes were each incomplete: renewing the accusations did not help during a hold, and the longer margin for held nodes exceeded the suspicion's lifetime | A report renews the accusations and extends the suspicion; a held node counts after one failure timeout |
| Messages multiply without bound | One seed, which used 80 GB before it was stopped | A lagging follower can never be sent the full global checkpoint, so with `CheckpointDelay` 0 every flush sent it another empty append, and each refusal caused a flush. The production delay limited this to one useless message per 50 ms | Send only a checkpoint that the follower can use. The simulator now ends a run after 1,000,000 events |
| An isolated primary with one in-sync replica and one recovering copy stays primary | Seed 1491634, in a run of a million | `c` still relayed to `b` through `a` when `a` was cut off, so `c` was judged isolated and `a` was promoted. Isolation needs removal requests against two healthy nodes, and a primary never asks to remove a recovering copy | Once all replicas have failed, the primary's report of a recovering copy's node as unresponsive counts too. In this seed the shard still waits 10 s: only one node of three may be degraded, and the wrong verdict on `c` lasts that long. `TestUnresponsiveRecoveringCopyAlsoRevealsAnIsolatedPrimary` |
| A gateway cannot confirm its list of indices without a controller majority (P5) | Seeds 1509000 and 1845792, in the same run | A cluster recovery from an older state issued a witness epoch number again, with other nodes. The gateway compared only the numbers, and kept probing replaced nodes | The verifier also compares the groups. `TestEpochReissuedByClusterRecoveryReplacesThePeers` |

## Corrections to the promises

- The first statement of P4 was "after the higher term commits, the old primary cannot get one more operation onto all its members".
  That is too strong. An entry that the successor held when it was sealed can still reach a third member, and be acknowledged. It is
  safe, because the successor keeps it. The simulator saw 24 commits by deposed primaries in 10,000 seeds.
- "One old disk per shard" must include recovering copies. Seed 37052 lost a write after it rolled back a copy whose addition was in
  flight, and then the primary. The simulator had exceeded the fault model.
- One failure was a wrong check: it demanded that no seal outlives a failed leader. Such a seal is voided at the next write.
- Seed 614537 failed the permanent-isolation check because the timer of an earlier partition reopened one link. The primary then had
  a working replica, and only the forwarding nodes could not hear it. The repair timers now end with the faults. That partial
  partition is handled by the event loop's relays, which the simulator does not run.

Of about 1,030,000 seeds at 1d51b5c, four failed, all on liveness or P5, with three causes. After their fixes, seeds 1,100,000 to 2,123,999, which include those four, pass at 48c2397.

Seed 45031, one of 30,000 at 13d2540, left a shard red for good. Its only copy was restored after read errors, which ends the primary's term, in the last entry of a leader. The next
leader reviewed only the shards that the planner lists as unsettled, and the planner looked only at the members, which were all started. A shard without a primary is now unsettled.
