# An accepted template refused every write to a new index

**Found by** a [model-run test of the request fixes](../tests/request-fixes.md). A template of 1,022 KiB got 200, and each write that would create its index got 400. At `99148f8` it got 201.

**Cause.** The [limit on an index's definition](large-mapping-freezes-index.md) did not apply to templates.

**Fix.** A new template has the same limit. A new index may be as large as its stored template.
By reading, the limit also refused a restore before cluster version 3, so restored indices are now exempt; that has no test.

**Test.** `TestEveryAcceptedTemplateCanCreateAnIndex` failed without the fix.

**Cost and remaining work.** The creation of an index parses its template once more.
