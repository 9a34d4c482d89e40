# Writes of 16 to 64 KiB were refused as large requests

**Found by** a model-run test of the clients and connectors, from an earlier lead. While uploads held the share of large requests, a write of 20 KB got 429.

**Cause.** Every body that outgrew its first buffer of 16 KiB reserved memory within the limit of large requests.

**Fix.** The limit follows the declared size, or the size so far if none is declared. Other reservations already followed the request's size.

**Test.** `TestBodiesUpTo64KiBUseTheShareOfSmallRequests` fails without the fix.

**Cost.** A large compressed or chunked upload can use the small share for its first 64 KiB.
