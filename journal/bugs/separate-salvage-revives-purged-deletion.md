# Separately salvaged copies bring back a document whose tombstone was purged

**Found by** a model-run test of the [merge of salvaged records](../record-merge.md), which had named it as a limit. It is fixed.

**Trigger.** A copy misses a deletion, and stays outdated for longer than `--tombstone-retention`. It and a later copy are salvaged by two commands, and both files are imported into a shard that began empty.
The document returns, and both imports exit with 0.

**Cause.** The later file has no line for the key, and the target has never seen it. One `salvage` command with both directories omits the document, and a shard that continues the later history counts the line as superseded.

| Option | Verdict |
|---|---|
| The later file carries its lineage and the end of its purges, and the shard remembers them | Chosen, without a new entry: each origin has its copy's purge horizon, and the summary keeps one origin per merged copy. The older file's document is then a conflict, but only if the later file comes first |
| The import of the later file deletes merged records of its history that it does not list | It needs a scan of the shard, and a file from which an operator has removed lines would delete documents |
| Reject every line of a copy that is older than `--tombstone-retention` | That copy is often the only one, and its operator would then need `--keep-existing`, which protects no later deletion |
| Reject the later file's lines if the older one came first | The right data would need `--replace-existing`, which overwrites clients' writes |
| After its last line, the import asks the primary whether the shard has an older copy's documents | Chosen for that order. It fails the import with the remedy, and also covers a shard that continues the older copy after `accept-data-loss` or old disks, which had been silent too |

**Outcome.** `TestModelReportsEveryDocumentWhosePurgedDeletionItLacks` checks both orders and every prefix as the target. `TestSeparateFilesNeverReviveAPurgedDeletionSilently` replaces the script.
Nothing is reported if the later copy has no record at all, because its file is empty, or before `finalize-upgrade`, where merges have no origin.
