# Parsed arrays were not charged to the budget

**Found by** a model-run test of the limits. A user without `read` took 3.2 GiB through `stored_fields` or `sort`.

**Cause.** Each array element of 2 bytes became a string header or a `gjson.Result`.

**Fix.** Sort and query clauses are iterated without a slice. A list of scalars has at most 20,000 elements, a field selection at most 32 KiB, and stored fields are charged.

**Test.** `TestNoRouteExpandsItsBodyWithoutBound` sends nine such bodies to every route that accepts their size, with and without a role. It failed without the fix.

**Cost and remaining work.** Two new limits. Searches and `_mget` still parse before they authorize, now in bounded memory.
