# A resumed S3 read trusted the server to honour `Range`

**Found by** a model-run test of the operator's tools, with a mock that cut one body and ignored `Range`. A restore called an intact file corrupt.

**Cause.** `readObject` took the start of every response for the requested offset.

**Fix.** Without a `Content-Range` it skips to the offset. Any other start counts as an outage, and is retried. This is the only range request.

**Test.** `TestResumedReadChecksTheRangeOfTheResponse` fails without the fix.

**Cost.** Such a server sends the start of a part again.
