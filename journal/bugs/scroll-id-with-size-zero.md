# An edited scroll id with size 0 got 500

**Found by** reading, and reproduced by a model-run test of the clients and connectors. The handler divided by zero; the panic was recovered.

**Cause.** Only the first page checked the size, although a client can change the search that its id holds.

**Fix.** A later page refuses that size too.

**Test.** `TestScrollIDWithSizeZeroIsRefused` fails without the fix.

**Cost.** None.
