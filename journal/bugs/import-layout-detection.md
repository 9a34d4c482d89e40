# Import misread four layouts

**Found by** a model-run test of the clients.

**How it showed.** A `_bulk` file with `dynamic_templates` was stored as documents, and so was a fragment of indented JSON. A truncated first line, and the document `{"update":{"version":3}}`, stopped valid files.

**Cause.** `checkLayout` judged by the last byte of the first line, and `isBulkAction` by a list of names alone.

**Fix.** An invalid first line counts as the start of indented JSON only if the next two lines continue it without a syntax error. One line is not enough: `{"n":` followed by a whole line is still a valid prefix.
An object that `_bulk` would refuse for lack of `_id` is a document. A first line with an action name and `_id` or `_index` is an action whatever its other options are, unless `--id-field` is given.

**Test.** `TestOtherLayoutsAreRefusedAndStoreNothing` and `TestLinesThatResembleOtherLayoutsDoNotStopAnImport` fail without the fix.

**Cost.** None.
