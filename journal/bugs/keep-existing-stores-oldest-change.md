# `import --keep-existing` stored the oldest change of each key

**Found by** a model-run test of the API and the import, on real processes.

**How it showed.** A file of `syncset changes` gave an unvoided scan, a deleted document and an old state, with exit status 0.

**Cause.** The key's first line created the document, which the later lines then kept.

**Fix.** The import refuses such lines with that flag, and names the two imports that give the intended result. Applying the later changes of the keys that it has created would fail in the same way when an interrupted import is repeated.

**Test.** `TestKeepExistingRefusesChanges`.
