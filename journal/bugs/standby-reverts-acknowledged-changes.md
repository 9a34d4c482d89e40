# A standby acknowledged changes and then reverted them

**Found by** a model-run trial of the manual. Changes of mappings, aliases and `indexed_fields` disappeared within a second.

**Cause.** Only a shorter retention was refused. The replicator overwrites every other replicated value.

**Fix.** A standby refuses every change of a replicated setting, its mappings or its aliases. The one exception is the end of `index.deletion_protection`, without which it could not be deleted.

**Test.** `TestStandbyRefusesChangesThatItWouldRevert` failed without the fix.
