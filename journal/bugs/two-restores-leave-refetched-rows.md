# The example consumer kept rows of a restore that the feed never reported

**Found by** a model-labelled review, and reproduced on real processes. An older snapshot was restored while a repair fetched its keys, and a newer one before the consumer's
next page. The consumer then billed a scan to the customer of the older snapshot for good. Without the first restore its rows were right.

**Cause.** `_mget` reads whatever the index has at that moment, but `last_surviving_seq_no` compares only the cursor's log with the latest one. A row from a log in between
had a low `seq_no`, and so counted as surviving.

**Wrong guess.** The review suspected two runs of `accept-data-loss`. The first removes all other copies from the configuration, so the second cannot promote one with more of the
old log; it is refused with "has no intact copy".

**Fix.** Fetched keys stay in `unconfirmed_keys` until a page has `caught_up`, which proves that the cursor's log was still the index's, or until the feed returns the key.
A `restored` before that fetches them again. The manual gives other consumers the same rule. The server cannot decide it, because it does not know when a consumer fetched a key.

**Elsewhere.** `syncset changes` fetches no keys.

**Test.** `TestConsumerRepeatsARefetchThatNoPageHasConfirmed`, which I saw fail without the fix.

**Cost.** One table, which an existing database gets at the next start, and one lookup in it per change. A fetched scan that expires before such a second restore leaves the totals.
