# An import stored a key's second salvaged line

**Found by** a model-run test of the fixes. It is a regression of [writing a line for each history](salvage-prefers-followed-copy.md).

The kept history wrote `lock?routing=lock`, and a client wrote `lock` after the recovery. `import --replace-existing` stored both lines, so the older write won, and exited with 0.

**Cause.** The import compared the routing values as written, but a line without one has its id as the routing value.

**Fix.** It compares the effective values.

**Elsewhere.** `salvage` compares stored keys, and the import assigns lines to workers by id alone.

**Test.** `TestSecondSalvagedLineOfAKeyIsRejectedWithAnyOption` has such a line, and was seen to fail without the fix.

**Cost.** None beyond that comparison in the command. Servers are unchanged.
