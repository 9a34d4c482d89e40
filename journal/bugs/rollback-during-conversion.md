# A rollback after a killed conversion damaged copies

**Found by** a model-run test of the known issues. A node was killed while it converted version 1 data, and rolled back to `4e7be89`. Six of eight
shards then got 503, also after a second upgrade.

**Cause.** The conversion deleted each converted copy's tables at once, to need space for only one copy. `4e7be89` cannot open a database that lacks a
table, and sets it aside.

**Fix.** If twice the database's size is free, the tables stay until the end, and a rollback works at any time. Otherwise the catalog gets version 2
before the first deletion, and version 1 again at the end. Earlier releases refuse that version before they change a file.

**Test.** `TestInterruptedConversionAllowsOrPreventsARollback`, which I saw fail without the fix. I checked the refusal by reading the earlier
releases' code, and the rollback with real processes.

**Cost.** A conversion uses more space where there is some. Without it, this release must finish the conversion before a rollback.
