# Two recover-cluster commands reset each other

**Found by** a model-run test of earlier leads. With `--accept-data-loss` and a short pause of four nodes, 300 of 600 documents were lost.

**Cause.** Each poll with another collection id discarded all reports, and a command used the last partial plan at its timeout.

**Fix.** A collection that another has replaced gets an error, and cannot start again. Refusing the later command instead would also refuse an immediate
repetition with `--accept-data-loss`, so it was not built.

**Tests.** `TestSupersededCollectionCannotResetItsSuccessor`, which fails without the check.

**Cost and limits.** The earlier command exits with an error that names the later one.
