# The tails added an alias of two indices to only the first

**Found by** a model-run test of the standby site. A count through it was wrong, and a resent scan was stored twice.

**Cause.** Each tail added the alias to its own index, and the second found the name in use.

**Fix.** One change adds it to all of its indices. It is reported instead if one has no copy at this site, or if a source of release 0.5.0, which does not list them, has several replicated indices.

**Test.** `TestTailAddsAnAliasToAllOfItsIndicesOrToNone`.
