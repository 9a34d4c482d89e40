# `stored_fields` omitted stored values

**Found by** a model-run test of the API. Values in arrays of objects, under dotted names and in multi-fields were missing from a 200. So were those of aliases and of `copy_to`, and nested arrays and nulls were returned as they were written.

**Cause.** The selection looked up one plain path in the mappings, and one in the source.

**Fix.** `Mappings.VisitStoredFields` lists the fields, and the extractor of queries finds their values. Many fields can now repeat one value, so their output is reserved as it grows. A value keeps its spelling in the source, whereas OpenSearch converts it to the field's type.

**Test.** `TestStoredFieldsHaveTheValuesThatQueriesFind`, whose values are those of OpenSearch 3.5, and `TestRepeatedStoredValuesAreReserved` in `internal/httpapi`.
