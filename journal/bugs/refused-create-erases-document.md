# A resent create at a promoted standby emptied the stored document

**Found by** `TestFailoverAndFailback` and a model-run test of the standby's fixes, before the change was released. The create got 409, and the document then had no source

**Cause.** [An attempted fix](tail-deletes-refused-create.md) logged the record again, but the lookup of a create loads no source

**Fix.** The commit is reverted

**Test.** `TestFailoverAndFailback`
