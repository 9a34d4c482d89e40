# Slow links of unequal rates are not replaced by relays

**Found by** a model-run test of the fixes, at `7d87361`. This is the rest of the regression in `journal/bug-several-slow-links-are-not-relayed.md`. Only availability suffers.

- **Promise:** C12 (relays), as that journal entry extends it to slow links.
- **Likely cause (read, not traced):** `rankRelay` in `internal/core/detector/linkmonitor` prefers a connected node to an idle one, and `isTooSlowToRelay` accepts a node with four times the rate, although its own reads use 8 of its 10 Mbit/s.
- **Steps:** Limit the links from four of six nodes to a gateway to 1, 2, 5 and 10 Mbit/s. Read 200 KB from each, five times a second.
- **Expected:** no failures, through the two unlimited nodes.
- **Got:** 503 after 8 s, on the slowest links. Failed reads of 400, per run:

| `RATES` | 7d87361 | `83201bd` | `99148f8` |
|---|---|---|---|
| 1,2,5,10 | 154, 6, 27 | 0 | 17 |
| 2,2,10,10 | 91, 81, 26, 0 | 0, 0, 0 | 10, 3, 11 |

  An earlier script with the first row's rates failed 72, 18 and 53 of 240, and 0 twice on `83201bd`.
- **Control:** 2 Mbit/s on all four: 0. Also 0 with `RATES` of 1,1,1,1 and 1,2,1000,1000.

**Open.** No fix has been tried. Its script in `tests/knownbugs` is expected to fail.
