# A test of searches by fields

A model-run test by somebody who did not write the feature: about 12 minutes on real processes, after reading `internal/query` and its callers.

## Found and fixed

| Find | Cause | Fix, and its test |
|---|---|---|
| A search with 9,000 routing values, which is within the stated limit, got 503 after 8 s. With 1,000 it took 0.4 s | The plan held all routing values, and was sent and decoded once for each | The plan omits the conditions that the read's routing value implies, and takes 0.6 s. A quadratic size from other terms gets a 400 at once. `TestPlanDoesNotGrowWithTheRoutingValues` |
| A mapping update that omitted `ignore_above` kept the old value, so a query missed a value that OpenSearch finds | The update was merged like a document | A field that is defined again gets the defaults. `TestMappingUpdateKeepsFieldsQueryable` |
| An update could point an alias at nothing, or disable an object, after which working queries got 400 | No check | 400, as in OpenSearch. The same test |
| A misspelled date `format` was accepted, could not be queried, and could never be corrected | It cannot be told from a valid Java pattern that queries do not support | Such a format can be changed. The same test |

## Held

- 667 searches with extreme values were compared with OpenSearch 3.5.0: empty and astral keywords, the ends of `long`, negative zero, partial dates, and histograms in six time zones. One pair of successful answers differed:
  `exists` on a field without an index and doc values finds it. The manual now says so. The 51 other differences were a 400 on one side.
- Two runs with 62 kills, pauses and force merges had 30,000 searches and 25,000 scroll pages through a gateway, beside 76,000 atomic groups. Every search had each acknowledged group, and no part of another. Every scroll was complete and in order.
- Six clients with 9,000 routing values and up to 9,000 hits each stayed within budgets of 256 MiB.

## Left

- An unknown mapping parameter and a `null_value` of the wrong type are accepted, and have no effect. OpenSearch refuses both.
- Queries during an expiry, and grants, were not tried.
