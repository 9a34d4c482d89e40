# Polling filled the slow link of a gateway without a leader

**Found by** a model-run test of [the polling for states](cut-off-process-serves-deleted-user.md), which caused it. A gateway with a link of 500 KiB/s reached no controller,
and one of 60,000 users was deleted. The gateway received 25 MB for a state of about 2 MB, and applied it after 34 s. 180 of 200 writes failed.

**Cause.** Every answer with a newer version caused a request for the whole state, as often as every 150 ms, although earlier transfers were still running.

**Fix.** After a request, only the same node is asked again, and its next answer queues behind the state that it sends.
Another node is asked once that connection has closed, or after 5 s, which doubles with each further node.
With the fix, the gateway received 2.5 MB, applied the state after 4 s, and no write failed.

**Alternatives and other places.** A longer interval between requests would also delay the retry of a lost one. Stalled requests start the same exchange, so the fix covers them.

**Test.** `TestSlowTransferIsNotRepeatedWithOtherNodes` failed without the fix.

**Cost.** If a node becomes silent between its answer and its state, the fetch takes 5 s longer. Each change still costs a whole state, and that node's responses wait behind it.
