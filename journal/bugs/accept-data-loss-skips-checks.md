# `accept-data-loss` skipped its checks while its node started

**Found by** a model-run test of the operator's tools. A loop repeated the command while an empty node started. One request succeeded without `--allow-empty-primary`, and the shard served 0 of 1,000 documents beside a live copy with all of them.

**Cause.** The handler ran its checks only if its state showed the node alive and the shard without a primary. Otherwise it sent the request unchecked, and relied on the control plane to refuse it, in a later state.

**Fix.** The handler refuses by the state machine's own rule, so no request is unchecked. The request also [carries what was checked](../checked-requests.md).

**Test.** `TestDataLossIsNotAcceptedForANodeThatReturnsDuringTheRequest`, `TestAcceptanceOfDataLossIsRefusedAfterAChangeOfItsCopies`, and the scenario `accept_data_loss_after_a_return` with its mutation.
