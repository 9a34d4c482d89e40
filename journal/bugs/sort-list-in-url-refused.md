# `sort=_id:desc,_doc` got 400

**Found by** a model-run test of the clients and connectors, from an earlier lead. opensearch-js sends a list of sort clauses in this form.

**Cause.** The parameter was parsed as one clause, although the body takes a list.

**Fix.** It is split at commas. The other list parameters already were.

**Test.** `TestSortParameterTakesAList` fails without the fix.

**Cost.** None.
