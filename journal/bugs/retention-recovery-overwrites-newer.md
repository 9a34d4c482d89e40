# The shortened-retention procedure overwrote newer writes

A model-run test of backups found it. A document that was written after the expiry was replaced by the snapshot's older one, and the import exited
with 0.

**Cause.** The import let the higher `_version` win. A version starts again at 1 after an expiry, and `force` lowers it, so the two could not be
compared.

**First fix.** The procedure uses `import --keep-existing`. It sends `create` with `version_type=force`, which in one step refuses an existing document and
sets the version. A `create` followed by a second write for the version was rejected in design, because a client's write could fall between the two.
That left the loss in place for everyone who had copied the commands of `99148f8`.

**Second fix.** A restore keeps each document's position, and positions do compare. The export of an index that was restored beside its original names that index and the
position. An import into that index sends the position as `max_primary_term` and `max_seq_no`, and the primary refuses to replace a later write or deletion. The import lists the line as
rejected. Timestamps still compare by value. A first version refused to replace any document; it was dropped, because a snapshot could then not repair a copy that `accept-data-loss` had set back.

**Tests.** `TestRecoveryFromMistakes` runs the manual's commands. `TestPlainImportOfARestoredIndexKeepsLaterWrites` runs the earlier ones, and fails without the export's members.
`TestMaxSeqNoProtectsOnlyLaterWrites` covers the parameter.

**Cost and limits.** `--keep-existing` needs the role `admin` and cluster version 3. The second fix needs version 4, one more parameter, and three more members in such lines, which the import of `99148f8` ignores.
A record does not say whether its version is external. So a late write with an older external version below 2^30 is kept too, with exit status 1, as is a document from an import of an earlier snapshot.
A snapshot that is restored in another cluster gets no such members.
