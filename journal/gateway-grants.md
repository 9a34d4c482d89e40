# Grants in a gateway's certificate

Every application host has a gateway's certificate. In `4e7be89` only the gateway's own HTTP server checked users, so a process with that certificate
and no password received the administrator's hash, read and wrote every index, and deleted indices and backups.

## What a gateway's connection can ask

| Request | Checked by | Rule |
|---|---|---|
| Attempts | The primary | The role on the shard's index. `version_type=force` needs `admin` there, and checksums and force merges `admin:*` |
| Queries | The node | Reports, state versions and saving a state are open. Any other field, including a future one, needs `admin:*` |
| Admin requests | The leader | Changes of one index need `admin` on it. Restores and every unlisted operation need `admin:*` |
| States and deltas | The leader, and a node in a state exchange | Hashes are removed from users whose `admin` grants the certificate does not cover |

The rules are in `core/access`, which users' grants now share.

## Decisions

These options were compared by reasoning only.

- **URIs in the subject alternative names.** Organizational units are simpler to issue, but a company's CA already fills them, and OpenSSL limits them to 64 characters.
- **The primary checks relayed attempts, with grants that the relay attaches.** The relay could decode and check them, but its state may lack the shard, for as long as it is cut off from
  the controllers. A relayed frame without grants allows nothing, so a relay that has not seen the finalization cannot be used to bypass them.
- **A forbidden attempt is refused as one with the wrong term.** A new status would have needed its own rules for earlier attempts in doubt. An honest gateway never sends one, because it answers
  403 itself, and a reload that changes its grants is refused.
- **The leader builds an automatically created index itself.** The role `write` may cause a creation, and the request carries resolved settings. Passing those on would let a writer choose
  the next daily index's retention or replica count. Comparing them with the leader's result would fail whenever a node joins in between.
- **Hashes are withheld by coverage.** Withholding only those of `admin:*` would expose a user with `admin:scans` to every host. Withholding all administrators' would make `--grant admin:scans` useless.
- **Redaction works on the encoded delta,** once per list of administered patterns. It needs no base state, and 1,000 gateways still share one encoding.

Reading the handlers with a dishonest sender in mind found two more ways to stop a shard or a node: an attempt that ends inside an atomic group, and an index with a `routing_shard_count`
of zero. Both are refused; neither was reproduced. [The review](tests/review-of-access-and-log-fixes.md#faults) searched other malformed content systematically.

## What remains

A gateway still sees the hashes of users without an `admin` grant, even of those with more indices than it has, since it must admit them for the indices that they share. Generated passwords cannot be
recovered from a hash. It can also report nodes as silent, which failover needs from it.

| Fault | Test | On `4e7be89` |
|---|---|---|
| A gateway's certificate reads the administrator's hash and deletes an index | `deployment`: `TestNodesAndControllersEnforceTheGrantsOfAGateway` | Fails. Its empty restore also crashed a node |
| The interface, and enforcement from finalization | `TestGatewayServesWhatBothItsCertificateAndTheUserAllow`, `TestGatewayGrantsApplyFromFinalization`, `access`: `TestEachAttemptNeedsItsGrant` | Not run: they need the new flag or version |
