# Separately salvaged copies bring back a document whose tombstone was purged

**Found by** a model-run test of the [merge of salvaged records](record-merge.md), which had named it as a limit. It is open.

**Trigger.** A copy misses a deletion, and stays outdated for longer than `--tombstone-retention`. It and a later copy are salvaged by two commands, and both files are imported into a shard that began empty.
The document returns, and both imports exit with 0.

**Cause.** The later file has no line for the key, and the target has never seen it. One `salvage` command with both directories omits the document, and a shard that continues the later history counts the line as superseded.

| Option | Verdict |
|---|---|
| The later file carries its lineage and the end of its purges, and the shard remembers them | It needs a new entry and a new part of the summary, and helps only if the later file is imported first |
| The import of the later file deletes merged records of its history that it does not list | It needs a scan of the shard, and a file from which an operator has removed lines would delete documents |
| Reject every line of a copy that is older than `--tombstone-retention` | That copy is often the only one, and its operator would then need `--keep-existing`, which protects no later deletion |
