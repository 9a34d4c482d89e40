# During an upgrade, `import --keep-existing` of salvaged lines replaced stored documents

**Found by** a model-run test of the import fixes. With a new gateway and a primary of 0.5.0, the import replaced an earlier record of the line's history

**Cause.** The line had become a merge with an option that 0.5.0 ignores

**Fix.** Such a merge is also a creation, which both releases refuse for a live document

**Test.** `TestKeepExistingHoldsOnAPrimaryThatIgnoresMergeOptions` fails without the fix
