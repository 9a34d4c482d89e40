# status advised accept-data-loss on a partial copy

**Found by** a model-run test of the operator's tools. The advised command kept 2,821 of 20,000 documents, while a live node had them all.

**Cause.** The advice named the first listed copy on a live node, and the command accepted any copy that was not empty.

**Fix.** Both rank the live copies by their reported positions. The command refuses a copy that is behind another, and names that one.

**Tests.** `TestDataLossAcceptancePrefersTheMostRecentCopy`, which fails without the ranking.

**Cost and limits.** The command queries every live node. Node reports have the field `last_term`; beside an earlier release, only seq_nos are compared.
`--allow-empty-primary` skipped the comparison [at first](empty-primary-ignores-later-copy.md).
