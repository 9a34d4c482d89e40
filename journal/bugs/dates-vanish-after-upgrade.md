# Dates that release 0.5.0 found counted as missing after the upgrade

**Found by** a model-run test of the upgrade. `7-JAN-2026` in the format `d-MMM-yyyy`, and `1/7/2026 4:15` in `M/d/yyyy HH:mm`, matched a range in 0.5.0 and not afterwards.

**Cause.** OpenSearch refuses these values, and so did the [new parser](../date-and-number-parsing.md). Its fallbacks for what 0.5.0 had read were a list of eight named formats, and custom patterns had none.

**Fix.** The parsers of 0.5.0 replaced that list. They run only after every alternative of a format has failed, so a value that OpenSearch accepts keeps OpenSearch's meaning.
More lenient patterns would have imitated Go's parser case by case. The first attempt kept two for the ISO formats, and a comparison with 0.5.0 showed that those still lost `2026-01-07T` and the offset `+01:60`.

**Test.** `TestDatesOfVersion5AreStillRead`, which fails without the fix and passes on the code of 0.5.0. A single run also compared both releases on every named format and 3,000 random patterns: all of the 731,209 varied texts that 0.5.0 read are read.
`TestDifferentialDateFormats` now allows a value for a text that OpenSearch refuses if the fallback reads that text, and exempts fewer whole formats.

**Cost.** A malformed date takes one more attempt for each alternative.
