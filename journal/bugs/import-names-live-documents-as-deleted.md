# The import of a salvaged shard named live documents of other shards, and advised deleting them

**Found by** a model-run test of salvage, after 20 restarts. The import itself deleted none of them, because a deletion needs a shared term id.

**Cause.** The check of a record used an upper bound of the shared entries. An origin has 16 terms, so the earlier entries of two shards cannot be told apart.

**Fix.** The import names a document only with the proof that a deletion needs, for which it repeats the check with `require_proof`. A much older copy of the same shard has no proof either, so the import counts
the unproven documents in the shards that hold documents of the input, or in all if none does, and fails without naming them. In an index with more shards, it can miss those of a shard that holds no document of a small file.

**Test.** `TestImportNeitherNamesNorDeletesDocumentsOfAnotherShard`.
