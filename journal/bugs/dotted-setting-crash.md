# A stored setting name ended every process that listed it

**Found by** model-run tests of the limits, and a model-labelled review. A name with a million dots overflowed the stack, also after a restart.

**Cause.** `formatSettings` made one nested map per dot, and the encoder recurses. The nesting limit did not count dots.

**Fix.** A new index setting has at most 100 levels. `formatSettings`, which also formats templates and cluster settings, leaves a name dotted beyond 100 levels or 10,000 objects.
A stored setting still loads, and `null` removes it.

**Test.** `TestSettingDepthIsLimited` failed without the fix.

**Cost and remaining work.** One new limit.
