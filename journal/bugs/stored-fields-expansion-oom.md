# One get with `stored_fields=*` took gigabytes

**Found by** a [model-run test of the request fixes](../tests/request-fixes.md). With a mapped name of 500 KB over 10,000 stored fields, a node passed 2,000 of 1,024 MiB.

**Cause.** `listMappedFields` repeats a parent's name for each of its fields.

**Fix.** A change that grows the dotted names of the mapped fields beyond 4 MiB gets 400.

**Test.** `TestDottedNamesOfMappedFieldsAreLimited` failed without the fix.

**Cost and remaining work.** One new limit. A mapping that an earlier release stored still expands, and the list is not charged to the budget.
