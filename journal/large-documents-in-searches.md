# Large documents in searches

**The problem.** Writes are not validated against the mappings, so a document of 16 MiB can have 8 million values in one field. The [first answer](tests/secondary-indexes.md) treated a field with over 100,000 values as missing.
That turned a 400 into a wrong answer, and [three other documents](bugs/one-document-fails-searches.md) still failed every search that read them.

## The design

| Cost | Before | Now |
|---|---|---|
| Memory of a document's values | All of them, up to 64 MiB | Up to 4,096 values. Beyond that the document is streamed. The bounds of the plan's ranges divide each field into intervals, and one bit for each interval, the lowest and the highest value decide the filter and the sort. Keywords are not copied |
| Nesting | gjson finds the end of a container before its content, so 98 levels took 98 passes | One pass, with about 60 lines that skip valid JSON. gjson still decodes escapes |
| An unknown time zone | A search of the database for each value | A lookup in a generated list of its names |
| Work | Each document counted toward the limit of its read | The most expensive one is exempt, up to eight times that limit. A read is still bounded, and two outliers can still exhaust it |
| Distinct values of `terms` | 65,535 | A collector or the merger that exceeds 262,140 drops the highest quarter, and reports where it stopped. The search is repeated from that key, and keeps only the best `size` buckets of each pass |
| A keyword above 32,766 bytes | Missing | Filters use all of it. A sort value or a bucket's key is cut, since one could otherwise exceed the limits of a response |

Documents with one value each are still refused at 65,535 distinct values, within the first pass. Otherwise a careless aggregation of ids would take dozens of passes and end in a timeout instead of a quick 400.
The passes are not one snapshot, so a document that changes between them can be counted under its old and its new values, or under neither. [That is fixed](#counting-in-one-pass).

## Rejected, by reasoning only

- **Refusing the write.** A mapping can be added after the documents, so searches need an answer anyway.
- **Approximate counts with `doc_count_error_upper_bound`,** as in OpenSearch. They need one pass, but the manual promises exact counts.
- **Counting all keys at once.** One document has up to 2.2 million distinct numbers, which take about 200 MB in a map, on the node and again on the gateway.

## Figures

These are single searches through a gateway, on four cores of a busy machine. Each document has up to 16 MB. Before, each got a 400 or omitted the document.

| The document's field | Search | Time |
|---|---|---|
| 400,000 dates in unknown zones | Sort | 0.3 s |
| 16 MB in 98 arrays | Sort | 0.1 s |
| 8.3 million dates | Sort; histogram in a time zone | 1.3 s; 2.5 s |
| 70,000; 1 million distinct numbers | `terms` | 0.2 s; 4.5 s |
| 2.2 million distinct numbers in random order | `terms` | 15 s, so it needs more than the default `timeout` of 8 s |

An entry's overflow posting says nothing about a first field with thousands of values, so every search in that entry still pays for such a document.

## Counting in one pass

The passes [miscounted beside writes](bugs/terms-passes-miscount.md), even without arrays. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Keep each shard's view for the later passes | A view pins write buffers outside of the memory budget, for as long as the receiver may return. Only the receiver knows whether it will |
| Only check that the passes had the same matches | Under a steady load they never have, so one large document would again fail every search that reads it |
| One pass, and a 400 beyond its limit | It would refuse searches of 32 to about 170 MiB of keys, which were right without writes |
| **A larger pass, and the check beyond it** | Chosen. A full map moves to a sorted run in the encoding of the result, where a number takes 11 bytes instead of about 90. So counting all keys at once, which is rejected above, takes 24 MB for the largest document |

A `terms` aggregation of one document with 2.2 million numbers, through a gateway, with two threads for each process on a busy machine. Each figure is one search by routing value and one by a secondary index.

| | Time | Peak memory of the node | Of the gateway |
|---|---|---|---|
| Release 0.5.0 | 17.6 s, 15.9 s | 155 MiB | 168 MiB |
| Runs, with the receiver counting in a map again | 7.8 s, 9.8 s | Not measured | Not measured |
| The receiver merges large runs directly | 5.3 s, 5.4 s | 173 MiB | 165 MiB |
