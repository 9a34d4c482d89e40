# A policy's read-back blocked deletions

A model-run test of the backup fixes found it. A `DELETE` of another snapshot got no answer in 20 s. `99148f8` answers at once.

**Cause.** One loop ran the deletions, the listings and the read-back, which takes as long as an upload.

**Fix.** The listing passes its result to another goroutine. A first attempt gave the expiry its own listing, which doubled the requests.

**Test.** `TestListingDoesNotWaitForReadBack`. It failed with the expiry back in the loop.

**Cost.** A listing can be reported before the deletions that follow from it.
