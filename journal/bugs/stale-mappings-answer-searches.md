# A process with an old state searched by the former mappings

**Found by** a model-run test of name resolution, also in release 0.5.0. After an acknowledged mapping update, a gateway that was cut off from the controllers counted 0 by a redefined field, and refused a new field with a 400, for about 2 s.

**Cause.** A search carries its own field definitions, and no shard compared them with its state. The [confirmation of a refusal](../name-resolution.md) is a catalog check, but a mapping update did not raise the catalog version.

**Fix.** At cluster version 6, a mapping update is treated like an [alias change](../../docs/protocol.md#aliases-and-write-blocks). It raises the catalog version and waits for the witnesses. If it redefines a field, it also raises the index's `alias_version`
and waits for its shards. Every search by fields carries its state version.

| Rejected option | Why |
|---|---|
| A catalog check beside every search by fields | More messages for each search, and a search by an index's name would need the witnesses |
| Raise `alias_version` for every update | Adding a field would need every shard, and would restart the index's running searches |

**Test.** `TestOutdatedProcessSearchesByTheAcknowledgedMappings` and `TestOnlyARedefinitionOfAFieldWaitsForTheShards` fail without the fix. `TestMappingUpdateChangesNoVersionBeforeTheFinalizedUpgrade` guards the state machine at version 5.

**Cost.** A mapping update waits for half of each witness group, and a redefinition also for each shard, even if it changes nothing. Otherwise it returns `"acknowledged": false`. A redefinition or an alias change restarts the index's running searches by fields.

**Limits.** A get, or a search without fields, takes `stored_fields` from its process's state without that check. Mappings that a standby receives from its source raise only the catalog version.
