# The date pattern `X` dropped offsets with minutes

**Found by** a model-run test of the code's assumptions. `+0530` counted as missing, and printed as `+05`. A comparison with OpenSearch then found many more dates and numbers that counted as missing or had other values.

**Cause.** Java patterns were translated to the layouts of Go's package `time`, which cannot express them. Numbers were parsed by Go's rules.

**Fix.** [A parser with Java's rules](../date-and-number-parsing.md) for all patterns and named formats, and Java's conversions for numbers.

**Test.** `TestEvaluateMath`, and `TestDifferentialDateFormats` and `TestDifferentialValues` against OpenSearch. All fail without the fix.

**Cost.** Each node builds its secondary indexes of dates and numbers again after the upgrade.
