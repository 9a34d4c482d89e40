# A process with an old state answered 403 through an alias

**Found by** a model-run test of aliases and grants. Authorized clients of a gateway that was cut off from the controllers got 403 for over a second after an acknowledged move.

**Cause.** Four functions authorized an alias in the process's own state, and no shard saw the refused request.

**Fix.** `ConfirmState` precedes every such refusal. See [name resolution](../name-resolution.md).

**Test.** `TestOutdatedProcessConfirmsItsStateBeforeARefusal`.
