# HAProxy deadlocked at its connection limit

**Found by** a model-run test of the [keep-alive fix](haproxy-closes-instead-of-500.md), which caused it. With 1,024 file descriptors, 456 clients connected and none
got a response. HAProxy still accepted nobody 70 s after all had disconnected. The released file served them all.

**Cause.** The local connection of each request counts towards the global `maxconn`. Clients held every slot, and their requests waited up to 7 days for another.

**Fix.** The frontend gets half of an explicit global limit. With `no strict-limits`, a host that has too few descriptors still starts, with a warning.

**Remaining.** On such a host, most requests of a burst that exhausts the descriptors fail. HAProxy recovered from that in 3 of 3 runs.

**Failed attempts.** `option abortonclose` did not end the deadlock. A backlog of 256 on the local socket did, but gave 503 to up to a third of 4,000 simultaneous requests.

**Test.** `TestHAProxyServesItsClientsAtTheConnectionLimit`, which I saw fail without the frontend's limit. It uses lower limits; 50,000 clients were not tested.

**Cost.** One HAProxy accepts 50,000 clients unless both values are raised.
