# Reading dates and numbers as OpenSearch does

## The problem

A write is never refused for its type, so a value that the parser misreads [silently counts as missing](bugs/pattern-x-drops-offset-minutes.md). The comparison with OpenSearch had two formats, did not run in CI, and generated only what syncset could read.

## Options

| Option | Why not, or why |
|---|---|
| Correct the translation to Go's layouts | Rejected by reasoning. A layout has no optional minutes, sections, signed years, adjacent fields or literal digits, and accepts text that Java refuses, so each case needed a retry or a check |
| **Interpret the pattern** | Chosen. One list of elements parses and prints. The named formats are patterns too, with ranges of widths |

The named formats follow what the formatters of OpenSearch 3.5.0 print as their structure. The test lets OpenSearch print random dates in 70 formats, varies those texts, and compares each document's value, and ranges and buckets.

| Text, in nanoseconds, one run each on a busy machine | Before | After |
|---|---|---|
| `2026-01-07T14:15:00.123Z` | 359 | 397 |
| `2026-01-07T14:15:00+01:00` | 772 | 396 |
| `1767795300000` | 97 | 68 |
| `2026-01-07 14:15:00`, by a pattern | 521 | 189 |

## Wrong guesses

Each of these was written from Java's documentation first, and corrected by the comparison.

- `strict_date` is the most lenient format: day 60 carries into the next month. `strict_date_hour` takes 31 June for 30 June.
- `2026T14:15` is a time on 1 January 1970.
- `MMMM` and `EEEE` have three letters in the root locale.
- `-1.5` in `epoch_second` is half a second before 1970.
- A `long` keeps all digits of a string, but only those of a double for a number with a fraction. An `unsigned_long` keeps both, and an `integer` neither.
- A query may compare a `byte` with 1000, and an `unsigned_long` with -1. The first test missed those 400s, because it searched only for values that a document could have.

syncset follows OpenSearch in all of these. It does not where OpenSearch contradicts itself: that ignores `time_zone` for `basic_date`, finds nothing below the highest `unsigned_long`, and compares a bound with over 15 digits partly as a double.
Release 0.5.0 read some values that OpenSearch refuses, such as a `date_time` without a fraction. Its parsers still read those, after all alternatives have failed, so that they [do not vanish from searches](bugs/dates-vanish-after-upgrade.md).

## Stored postings

The id of a secondary index includes a revision for each date or number field. So an upgraded node builds those again, and a search gets a 503 from a copy until it has. After a rollback, release 0.5.0 builds its own. Secondary indexes of only keywords and booleans keep their ids.
Keeping the old postings of the default format was rejected: it changed only for rare values, but nothing records whether a table has one.

A node of release 0.5.0 still evaluates its shards by its own parser, and refuses a format that it lacks. It would ignore all secondary indexes of an index with such a format in one, so that needs cluster version 6.
