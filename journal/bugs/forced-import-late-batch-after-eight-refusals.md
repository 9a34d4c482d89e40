# After eight refusals, a forced import sent a request that could undo a later write

**Found by** a model-run test of the imports on real processes.

**How it showed.** A client rewrote a key before each of eight requests of `import --replace-existing`. A proxy delayed the ninth until after the import and a client's update, which it then replaced.

**Cause.** The import dropped `if_seq_no_below` after eight refusals, so that it would end. One refusal by a process of release 0.5.0 also dropped it for all later requests.

**Fix.** The line is rejected after the eighth refusal. Only a request that release 0.5.0 has just refused is repeated without the condition, and the import fails if that one gets no answer.
Refusing such a process altogether would leave a cluster without `--replace-existing` until its upgrade, and a primary of that release ignores the condition anyway.

**Test.** `TestForcedImportRejectsAKeyThatClientsKeepRewriting` and `TestForcedImportFailsIfThePreviousReleaseDoesNotAnswer`.

**Cost.** A key that is rewritten all the time needs its writers paused. Through release 0.5.0, each forced request is sent twice.
