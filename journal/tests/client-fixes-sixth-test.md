# Sixth test of the client fixes

A model-run test of `8d4ee24`, `f1b52c0`, `e654b43`, `9202428` and `2c64725` on real processes, for 30 minutes on a busy machine.

| Scenario | Result |
|---|---|
| Imports of 12,000 lines with duplicate ids, through a proxy with timeouts, 413s and 429s. Some had paused nodes, `--replace-existing`, the race detector or nodes of `99148f8` | 10 runs matched a sequential model in the stored documents, the order per id and the number of imported lines |
| Imports over links of 48 to 512 kbit/s, directly and through HAProxy or nginx | 8 of 8 completed. In the 3 with duplicate ids, the last line won |
| `--replace-existing` while the first URL is paused until after the import | 4 runs: no late request replaced a later line. With no other URL and `--retry-timeout 10s`, the import ended after two timeouts |
| HAProxy while its nodes are paused, killed, unregistered, cut off or restarted | 8,889 writes, no wrong outcome |
| `export --from-opensearch` with 20 names and patterns in OpenSearch 3.5.0 | Empty indices and aliases export. Unmatched patterns fail, and keep the earlier output file |
| The consumer with missing default, final, template and nested pipelines, blocks and a closed index | It stopped or retried, deleted no valid copy, and then caught up |
| `recover-cluster` after real divergences of a restored index | Every run refused |
| 20 earlier reproductions | All pass |

Two further imports failed because the test's proxy did not support `HEAD`. In two of the 10, the checker took ids that contain 413 for a status. Both seeds passed once it was corrected.

## Finds

Neither lost data. The first is fixed, and the fix of the second was reverted.

- [An import added up separate outages](../bugs/import-adds-up-separate-outages.md).
- [A false refusal of `recover-cluster`](../bugs/recovery-names-idle-restored-copy.md).

## Changed tests (model-labelled)

The five commits only add tests. Those pass with `-race`.

## Leads

- If two of HAProxy's nodes are dead and the third serves but is not ready, a write takes about 2 s, and 20 of 160 got 503. The backup servers are unchecked. Before the fix, all got 503.
- If all nodes are dead, HAProxy's 503 takes 3 s.
- A list of patterns exports without an error if one of them matches. By the code, a pattern also omits closed indices silently if it matches an open one.
- Not tried: 3,000 shards, and power cuts that drop unsynced data.
