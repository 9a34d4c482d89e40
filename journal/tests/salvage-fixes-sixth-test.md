# Sixth test of the fixes: salvage, import and HAProxy

A model tested `93e56ca` and `559f8ec` on real processes for 30 minutes, and wrote the fixes meanwhile. The verdicts are model-labelled.

| Tried | Result |
|---|---|
| Up to 3,096 keys, one for each combination of writes, deletions and forced versions in the common, kept and followed histories, after the recovery and after the salvage. Internal versions and timestamps; missing and diverged copies; merges; a second recovery; one or two directories; no current copy | No write of the followed history was replaced. [A lowered version was hidden](../bugs/salvage-hides-lowered-version.md) |
| Both histories rebuild a copy | [A regression](../bugs/salvage-confuses-equal-copy-ids.md), and [an omission in `status`](../bugs/status-omits-kept-copy.md) |
| A deposed primary with an uncommitted entry | [A regression](../bugs/salvage-imports-replaced-entry.md) |
| Two recoveries that each keep a copy | [A write was omitted](../bugs/salvage-omits-second-kept-history.md) |
| A repeated import after `--replace-existing` | [It undid the choice](../bugs/salvaged-current-copy-undoes-forced-write.md) |
| HAProxy 2.6: 6,000 writes, most with a half-close within 3 ms; 119,000 writes with closes and resets while nodes were killed and paused | No applied write got a 4xx or 503, none was applied twice, and no response went to another client |
| 18 kinds of unusual request, with the old and new configuration | One difference: a malformed chunk after the first 128 KiB gets 500 instead of 400 |

Neither commit changed or removed a test. The fixes above added `_max_seq_no` to the expected lines of existing tests, which still compare them exactly.

**Leads.** A kept copy's forced repair of a wrong timestamp counts as superseded. An import can store a document that has expired since the salvage. Other HAProxy versions and HTTP/2 were not run.
