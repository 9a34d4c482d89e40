# The metadata limit blocks a retention

**Symptom.** A model-run test of the controllers' fixes found this regression of `e1a024f`. With 16 MiB of metadata, an index with over 1 KiB of analysis settings got 400 for
`retention` and `deletion_protection`.

**Cause.** An update was exempt from the limit only if all of the index's settings were below 1 KiB.

**Fix.** It is also exempt if neither the mappings nor the settings without an effect grow. A value above 32 bytes counts as having no effect, since leading zeros could
otherwise grow a duration without bound.

**Test.** `TestMetadataLimitExemptsOnlyEffectiveSettings` failed before the fix.

**Cost.** Each index can exceed the limit by a few hundred bytes.
