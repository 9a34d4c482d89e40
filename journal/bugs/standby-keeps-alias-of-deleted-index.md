# A standby's alias kept an index that the source had deleted

**Found by** a model-run test of bugs that other systems have reported. The alias counted documents twice, and refused writes after the promotion.

**Cause.** Each replicator copied only its own index's aliases, and that of a deleted index exits.

**Fix.** The source lists the aliases of all indices. A replicator sets each alias that its index has at either site on all standbys of that source, in one command.

**Test.** `TestOneReplicatorMovesAnAliasAmongAllStandbys` failed without the fix.
