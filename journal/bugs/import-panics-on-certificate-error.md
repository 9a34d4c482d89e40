# `syncset import` panicked on a certificate error

**Found by** a model-labelled review, and reproduced in a test with two HTTP servers. The import changed to a URL with an untrusted certificate while it sent a document that does not fit in `_bulk`.
It ended with a nil dereference instead of the error and its summary. No document was lost.

**Cause.** `sendSingle` returns a transport error as its document's result. `affectsAllDocuments` assumed that each permanent error has an HTTP status.

**Fix.** A permanent error without a status ends the import, as it does for `_bulk`.

**Elsewhere.** The other callers of `errors.AsType` check its result.

**Test.** `TestCertificateErrorEndsTheImport`, which I saw panic without the fix.

**Cost.** None.
