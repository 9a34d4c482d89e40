# `--allow-empty-primary` empties a shard beside a live, intact in-sync member

**Found by** a model-run test of the fixes, at `7d87361`. A regression of 574dfef ([that fix](bug-salvage-beside-stale-copy.md)). It needs an operator's mistake, and the old copies stay on disk until `discard-kept-copies`.

- **Promise:** D3 (data survives while one in-sync copy does), as far as `accept-data-loss` guards it: `journal/bug-empty-primary-ignores-later-copy.md`.
- **Cause:** `checkPromotedCopy` in `internal/httpapi/operations/data_loss.go` skips `checkForLaterCopy` if *any* member is damaged. The runbook's case is that *all* are. A fix would skip it only if no member is intact.
- **Steps:** One replica. Both nodes crash, and one copy is damaged. `status` names the intact node for `accept-data-loss`, but also advises `salvage` for the damaged one. Run step 2 of the runbook's "Damaged copies", which names the damaged node.
- **Expected:** "the copy on node [n2] ends at 0:0, but that on node [n1] at 1:2002; promote that one", as on the parent commit 33aa930.
- **Got:** exit 0, green health, and 0 of 2,000 documents. 3 of 3 runs.
- **Control:** naming the intact node keeps 2,000 documents.

**Open.** No fix has been tried. Its script in `tests/knownbugs` is expected to fail.
