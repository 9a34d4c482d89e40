# A mapping update that omitted `locale`, `copy_to` or `store` hid stored values

**Found by** a model-run test against release 0.5.0 and OpenSearch. After such an update, a search that had got a 400 counted 0 documents, and `stored_fields` returned nothing.

**Cause.** A field that is defined again lost all omitted parameters. OpenSearch does the same, but refuses to reset `locale`, `print_format`, `format` or `store`, and keeps the values that `copy_to` has copied.

**Fix.** Omitting one of the first four gets a 400, unless it has its default. An omitted `copy_to` is kept. An explicit new value is still accepted, as in 0.5.0, because that is how a field with a `locale` becomes queryable.
`index`, `doc_values` and `analyzer` affect no result here, so they are not checked.

**Test.** `TestUpdateCannotOmitParametersOfStoredValues` and `TestUpdateDefinesEachFieldOnce`. Both fail without the fix.
