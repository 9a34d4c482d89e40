# No connection can be opened while the first name server is silent (open)

**Found by** a model-run test. `tests/knownbugs/testdata/assumptions/silent-name-server-blocks-dials/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** `Listen` and `dialTCP` (`internal/transport/endpoint.go`) pass a host name to a `net.Dialer` with `connectTimeout`, 500 ms. That timeout includes the name's resolution. The resolver asks the second server only after the timeout of `resolv.conf`, which is 5 s by default and at least 1 s. Each dial cancels the lookup, and the next one starts with the first server again. No address is cached. `DialTimeout` (`internal/controller/wire/caller.go`), 800 ms, also covers the lookup. By reading, any lookup above 500 ms has the same effect, and so has a name whose first address is unreachable.

### Steps

1. Start three controllers and three nodes that advertise names, with two name servers and `options timeout:1`. This needs root.
2. Make the first name server silent, and kill one node. Writes continue on the open connections.
3. Restart a second node.

**Expected.** It rejoins within seconds, as the system's resolver answers after 1.0 s. Writes resume.

**Got.** After 45 s, 0 of 30 writes are acknowledged. The node logs `dial tcp: lookup controller3.db.example.test: i/o timeout`. Writes resume within 1 s of the first server's return.

**Repeated.** 3 of 3 runs on a0859184, with `SYNCSET=/path/to/syncset ./repro.py`.

**Control.** With `--control`, both name servers answer, and writes resume after 0.1 s. It ran once, and passed.
