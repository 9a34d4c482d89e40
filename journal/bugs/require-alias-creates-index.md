# A deletion with `require_alias=true` created an index

**Found by** a model-run test of aliases and grants. An externally versioned deletion created an index under the name that was meant for an alias.

**Cause.** The parser dropped `require_alias` for a deletion, which may name an index as in OpenSearch.

**Fix.** The item keeps the flag, and so creates no index. It may still name an existing one.

**Test.** `TestDeletionWithRequireAliasCreatesNoIndex`.
