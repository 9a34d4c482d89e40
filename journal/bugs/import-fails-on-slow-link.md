# Over a slow uplink, `import` never stored a document

**Found by** a model-run test of the clients. At 512 kbit/s, an import of 4.6 MB failed after 3 minutes with nothing stored.

**Cause.** Four requests of 1 MiB shared the link, all exceeded the timeout of 60 s, and each was repeated with the same size. The `_mget` with which a repeated import compares its lines had the same mistake.

**Fix.** The workers share a size limit for both kinds of request. A timeout lowers it to 128 KiB and then to 16 KiB, and each response within 7.5 s doubles it. Halving, as after a 413, would be too slow: the default `--retry-timeout` allows three attempts. Without a timeout, the requests are as before.

**Test.** `TestImportShrinksRequestsThatDoNotArriveInTime`, seen to fail without either part of the fix. The original case takes 137 s.

**Cost.** The first 60 s are wasted, and a paused node causes a few smaller requests. A single document must still arrive within 60 s; `--concurrency 1` gives it the whole link.
