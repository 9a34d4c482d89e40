# `export --from-opensearch` took a login page for an empty index

**Found by** a model-run test of earlier leads.

**How it showed.** A 200 with HTML gave "0 exported" and exit status 0, and replaced the previous export by an empty file.

**Cause.** `readScroll` read missing fields as zero, so the expected and the actual count agreed.

**Fix.** Every page must be valid JSON with `hits.hits`, and the first must have `hits.total.value`.

**Elsewhere.** Import requires one item per line in each response.

**Test.** `TestExportFromOpenSearchRequiresASearchResult` fails without the fix.

**Cost.** One more pass over each page.
