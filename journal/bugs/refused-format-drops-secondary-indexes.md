# A date format of release 0.5.0 disabled an index's secondary indexes

**Found by** a model-run test of the upgrade. An index had a secondary index on a date with the format `yyyy-mm-dd`. After the upgrade, every search by any of its secondary indexes got a 400, and so did every change of its settings.

**Cause.** The [new parser](../date-and-number-parsing.md) refused a day without a month, and an unclosed quote. Release 0.5.0 had accepted both, and the code that resolves a stored setting assumes that it is valid.

**Fix.** Every format of 0.5.0 is accepted again: a pattern that the new parser refuses is read by that release's layout, with the same values. Skipping only the affected entry was rejected, because searches that had worked would still get a 400.
`IsKnownToVersion5` now asks the same code, which replaced two regular expressions that imitated it.

**Test.** `TestDatesOfVersion5AreStillRead`, which fails without the fix and passes on the code of 0.5.0. `TestUnsupportedFormatsAndZonesAreRefused` had required the refusal of `yyyy-dd` and `yyyy'`, and now has such patterns that 0.5.0 refused too.

**Cost.** For a day without a month, the value is that day of January, as in 0.5.0. It was not compared with OpenSearch.
