# The conversion that import advises still rounded fractions

**Found by** a model-run test of the clients and connectors. After the advised command, `1767795300.123456789` was stored as `1767795300.1234567`, with exit status 0. The `jq` command of `99148f8` rounds it too.

**Cause.** Python's `json.load` parses a fraction as a float. The earlier fix had accepted that as its cost, which was wrong: the change is silent.

**Fix.** The command keeps the text of every number, in a string between random markers that it removes from the output. All three messages share it. `decimal.Decimal` would not do, because `json.dumps` refuses it.

**Test.** `TestAdvisedConversionsKeepLongNumbers` now has such numbers, and failed without the fix. The first case passes.

**Cost.** The command is longer. Servers are unchanged.
