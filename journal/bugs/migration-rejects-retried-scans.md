# The migration rejected identical documents

**Found by** a model-run test of the clients.

**How it showed.** A scan that had been sent to both stores was rejected as "a different document".

**Cause.** `export --from-opensearch` removes the whitespace between tokens, and import compared bytes.

**Fix.** Import compares both documents without that whitespace. `isEquivalentJSON` was not used, because it rounds fractions, and would drop a different document silently.

**Test.** `TestWhitespaceBetweenTokensIsNoDifference` fails without the fix.

**Cost.** None.
