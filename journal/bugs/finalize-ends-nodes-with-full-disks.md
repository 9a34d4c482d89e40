# `finalize-upgrade` ended nodes whose disk had no free block

**Found by** a model-run test of the operator's tools. Each such node exited with `node.json.tmp: no space left on device`.

**Cause.** Raising `format_version` did not use the startup reserve, unlike the save of a state.

**Fix.** Both use `writeWithReserve`, which frees the reserve and repeats the write. A failed save also undoes the change in memory, or the repetition would have written nothing.

**Elsewhere.** Storing the cluster's id had the same mistake, and has the same fix.

**Test.** `TestFormatVersionIsRaisedWithTheStartupReserve`.

**Cost.** A node without any reserve applies no further state until it has space.
