# A gateway could supply the result of another sender's retry

**Found by** a model-labelled reading of [unreleased work](../fixes-from-unreleased-work.md), which fixed only the first half.

**Symptom.** A gateway sends an attempt with another sender's request id. If that request is pending, the attempt joins it and takes its reply, also for a scan of another index.
Otherwise the write is logged, and the other sender's retry then reports `created` and stores nothing. This needs a modified gateway.

**Cause.** A primary identified a request by the origin and number that the message claims. Gateways leave no record in the state, so it cannot check whose origin that is.

**Fix.** An attempt joins only a pending write or scan of its own sender. From cluster version 4 on, an entry and its record in the request history also have the id of the gateway that sent it,
and a retry ignores the entries of other gateways. An entry without an id matches every sender, so a retry across the finalization is still applied once.
A gateway chooses its id, which is 63 random bits. `/_nodes` on a gateway showed it, and now shows a hash. We found no other response that has it.

These options were rejected by reasoning:

- An origin derived from the gateway's id: the history's bound for dropped origins needs origins that increase, and a retry across the finalization would be applied twice.
- A hash of the key in the history: the gateway could log another document under the same key.
- A proof from the controllers: it needs a new secret that nodes have and gateways lack.

**What remains.** Before the finalization, only the first half applies. A modified gateway can still log a high request number under another sender's origin. Once the history forgets
that entry, the sender's retries on that shard get 500, an unknown outcome. That is from reading.

**Test.** `TestAttemptJoinsOnlyARequestOfItsOwnSender`, `TestRetryFindsOnlyTheEntriesOfItsOwnSender` and `TestResponsesHaveTheIDOfANodeButNotOfAGateway` failed without the fix.

**Cost.** A [format change](../../docs/formats.md): a gateway's entry is 10 bytes longer in the log and on the wire. Each entry and history record takes 8 more bytes of memory. The speed was not measured.
