# Sixth test of the fixes: restores, the rebuild delay and the last import fixes

A model that wrote none of them tested `82d3852`, `e948fd6`, `680a2d7`, `92836db`, `cb87f48` and `260f70a` on real processes for 28 minutes, and wrote one fix meanwhile. It found no regression. The verdicts are model-labelled.

| Tried | Result |
|---|---|
| 30 restored indices per run, while the leader's reading was ahead of the committed clock: sources with a kept, removed or no retention; restores that keep, set or drop it; restores of those. The same or another cluster; a controller restart, a power cut, an old controller disk or `recover-cluster`, during or after the restore | No early expiry at cluster version 4. The script shows one with `82d3852` alone, and with `99148f8` |
| A write to a restored shard at cluster version 3, while another shard was restoring | [Documents expired early](../bugs/unfinalized-restore-expires-early.md), as in `99148f8`. Fixed, and that fix has had no second tester |
| 80 random episodes on two clusters, with changes of the retention and over 300 restores and 300 faults | No early expiry. That is weak evidence, because these episodes also pass with `82d3852` alone |
| Four outages in a row under load, by SIGKILL, SIGTERM or SIGSTOP, also with elections and with 1,000 shards; `--rebuild-delay 10s` | No rebuild in an outage of 6 s, and one after 10.0 to 10.6 s. Crash loops got theirs within 15 s. No acknowledged write was missing |
| Two imports of 12,000 lines through a proxy with timeouts, 413s and 429s; 14 earlier scripts | Both matched a sequential model, and the scripts passed |
| 274,000 recorded requests during 76 rounds of faults, with an upgrade | No violation |

**Changed tests.** `TestLineReplacesNoRecordAfterTheFirstTerm` replaces a test that expected an overwrite, which can lose an acknowledged write. It and the case "lowered version" still compare exact lines.
`TestCopyWithTheFollowedIDOnAnotherNodeIsKept`, `TestSecondSalvagedLineOfAKeyIsRejectedWithAnyOption` and `TestDocumentedVoidingAndErasure` only gained a case each.

**A wrong guess.** The first directed script could not show an early expiry either. Partitions expire in order, so a restored partition that is late holds back the newer ones. Empty source indices exposed it.

**Leads.**
- In three episodes 120 documents were still there 8 s after the retention. Probably their stamps came from a reading that an election then discarded, which delays an expiry by up to a minute. That was not confirmed.
- Not run: a restore at cluster version 2, ages after a recovery of diverged histories, and a crash loop with one replica.
