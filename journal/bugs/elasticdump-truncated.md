# elasticdump reported a complete dump that lacked old documents

**Found by** a model-run test of the clients.

**How it showed.** While documents were being created, elasticdump exited with 0, and hundreds of documents that had existed throughout were missing.

**Cause.** A scroll is no snapshot, so it also returns documents that were created after `hits.total` was counted. elasticdump stops once it has read that many hits.

**Options.**

| Option | Why not |
|---|---|
| Skip documents that were created after the start | A record does not say when its key was created, and `_version` tells only without external versions and later updates. The scroll id would need a position for each of 3,000 shards. A reader would also see a group's update without its creation |
| Put all remaining hits into the page that reaches the total | Their number is the number of concurrent creations, which no page can hold |
| Fail the scroll when it passes its total | Every correct reader of a busy index would fail |
| Report a larger total | A wrong answer for every other client |

**Fix.** elasticdump reads until the empty page if the response has no total, and it names itself in `User-Agent`. A scroll omits the total for it. That holds at any write rate.

**What remains.** The fix is specific to that client. A program that stops at `hits.total`, or an elasticdump whose `User-Agent` was replaced, still ends early. The
manual says that only an empty page marks the end.

**Elsewhere.** The scroll helper of opensearch-js reads until the empty page. `export --from-opensearch` does too, and fails if the counts differ.

**Test.** `TestElasticdumpReadsEveryOldDocumentDuringWrites` runs the real program. Without the fix it printed 2,696 of 4,000 old documents.

**Cost.** None for other clients.
