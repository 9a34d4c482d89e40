# An unchecked `accept-data-loss` dropped the writes of a live log copy

**Found by** a model-run test of the fixes' neighbours. The command was repeated while the node with the base copy started. The shard continued with 4,001 of 4,101 documents.

**Cause.** As in [the skipped checks](accept-data-loss-skips-checks.md). The unchecked request named no log copy, so the base copy fetched nothing.

**Fix.** The same: every request is ranked against the nodes' reports, and is refused if a copy or a node has changed since.

**Test.** The tests of that bug.
