# Writes of 16 to 64 KiB were refused as large requests

**Found by** a model-run test of the clients and connectors, from an earlier lead. While uploads held the share of large requests, a write of 20 KB got 429.

**Cause.** Every body that outgrew its first buffer of 16 KiB reserved memory within the limit of large requests.

**Failed attempt.** With the whole small share, stalled uploads of 64 KiB blocked every write, as `TestStalledUploadsDoNotBlockSmallWrites` showed.

**Fix.** A body that declares at most 64 KiB, or has no more so far, may use half of that share while it arrives. Other reservations already followed the request's size.

**Test.** `TestBodiesUpTo64KiBUseTheShareOfSmallRequests` fails without the fix.

**Cost.** A large compressed or chunked upload can use the small share for its first 64 KiB.
