# A killed consumer's late request brought a deleted scan back to the search cluster

**Found by** a model-run test of the clients and connectors, against OpenSearch 3.5.0; `99148f8` has it too. A proxy held the consumer's `_bulk`, the consumer was killed, and its successor deleted the copy.
The request arrived 65 s later and got 201. The scan stays in the search cluster; syncset's own data and the invoices are right.

**Cause.** OpenSearch remembers a deletion's version only for `index.gc_deletes`, 60 s by default.

**Attempt.** With `index.gc_deletes: 1h`, the same request got 409, and the guide advised that. It only moves the bound: OpenSearch keeps these versions in memory, and any finite time can be exceeded.

**Fix.** The consumer knows which requests can still arrive: those that it has retried, and the outbox that it finds at its start. It records their keys in `keys_in_doubt`.
While such a key is deleted, it repeats the deletion at its start and then every 20 to 50 s, with `external_gte` and the same version. That renews OpenSearch's tombstone, and removes a copy that has returned. It cannot remove a later version.

| Rejected option | Why |
|---|---|
| An empty document in place of each deletion | Users' queries and counts would see it |
| `if_seq_no` on every write | The late request creates a missing document, which no condition can forbid. A placeholder first would double the writes |
| Write through an alias with `require_alias`, and replace the alias after each unanswered request | It would also protect a stopped consumer, but needs the permission to manage aliases, and no OpenSearch was available to test it |

**What remains.** While the consumer is stopped or cannot reach syncset for longer than `index.gc_deletes`, or after OpenSearch has lost its tombstones in a restart, the document can return until the next repetition. It no longer stays.
The guide states that. The table grows by at most one page of keys per unanswered request.

**Tests.** `TestSearchConsumerRemovesADocumentThatALateRequestHasRevived` and `TestSearchConsumerRepeatsOnlyDeletionsOfKeysInDoubt` fail without the fix. Their search cluster is a syncset index or a mock.
