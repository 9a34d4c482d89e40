# `remove-node` failed if the first URL was that node

A model-run test of operations found it. The command failed with 400 although `--url` listed other nodes.

**Cause.** A node refuses its own removal, and the client changes nodes only after a 503 or a connection error.

**Fix.** The command tries the next URL after that refusal, which changes nothing. This also works with nodes of earlier releases.

**Test.** `TestRemoveNodeTriesTheNextURL`. It failed without the fix.

**Regression.** At first it did so after every 400, which [hid other reasons](remove-node-hides-refusal.md).

**Cost.** At most one more request per URL. Servers are unchanged.
