# A secret in `--s3-credentials-file` ended at `#` or `;`

**Found by** a model-run test of the operator's tools, also on `99148f8`. After a rotation to `second#test-secret`, every snapshot failed with `SignatureDoesNotMatch`.

**Cause.** The S3 library's INI parser took the rest of the line for a comment, and a final backslash for a continuation.

**Fix.** The node calls the same parser with other options: a comment needs a space before it, and lines do not continue.

**Elsewhere.** `--s3-secret-key-file` and the password files do not use that parser.

**Test.** `TestCredentialsFileKeepsEveryCharacterOfASecret`, seen to fail without the fix. The first case passes.

**Cost.** The library also honoured `credential_process` and SSO keys in that file, which the manual never offered. They now get the error that names the expected keys.
