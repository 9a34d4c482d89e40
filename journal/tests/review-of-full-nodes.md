# Review of the work on full nodes

This entry comes from the unreleased commit `79917b8`. [Its port](../full-nodes-port.md) says which of its changes today's code has.

A model-labelled review of the changes in [full-nodes.md](../full-nodes.md), and of three small ones to backups and stripes. It found no way to lose a write or to install a wrong table.

## Fixed

| Fault | Cause | Test, which failed before |
|---|---|---|
| When the sender exited or closed the connection, the target deleted the table that was arriving, which is up to 256 MiB. A copy of five tables sent 16% twice | The connection's error wraps `io.EOF`, which the hash check took for the end of a corrupted file. The earlier unit tests interrupted the target | `TestTransferResumesAfterTheSenderClosesTheConnection` |
| Behind a load balancer, `verify` could end after an hour although it made progress | It waited for the report of the process that serves it, and `/_syncset/nodes` includes no other gateway than the one that answers. Bytes that any node reads for it now count too | `TestVerifyWaitsForAsLongAsNodesRead` |

`TestTransferResumesAfterAPowerLossAtEachStep` is new and found nothing. It cuts the power before each creation, sync, rename and deletion of a resumed installation.

## Left

- Two nodes on one machine each default to half of its memory, and nothing detects that. The changelog has the upgrade step. `syncset dev` and gateways keep 1 GiB.
- `syncset dev` passes that budget as a flag, which overrides `memory-budget` in a node's `--config` file.
- A new primary sends the open partition again, so the bound of 10% holds for it only while the interruption is in the sealed partitions. The guide says so.
- `_forcemerge` still waits at most an hour for a node's rebuilds, and a refill of 6 TB takes longer. It then reports a failure, and must be repeated.
- Behind a load balancer, `verify` prints progress only when its query reaches the gateway that serves it.
- The memory of open tables is outside the budget's shares, and was measured with 2,500 of them, where the guide expects 52,000.

All of these are from reading the code. No existing test was loosened: the only changed value is `--log-retention-size` in `options_test.go`, because zero now selects the default, and the command still refuses it.
