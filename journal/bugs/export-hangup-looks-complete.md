# An export that got SIGHUP looked complete

**Found by** a model-run test of the clients and connectors. After the terminal closed, the redirected output ended at a line boundary, and `import` accepted 5,000 of 100,000 documents.

**Cause.** Only SIGINT and SIGTERM cancelled the command, so the marker was not written.

**Fix.** `export` treats SIGHUP in the same way, unless `nohup` has made it ignored.

**Not built.** A trailer on complete exports would also cover SIGKILL, but readers of the released format would reject it. `--output` has no such case.

**Elsewhere.** `changes` saves its cursor after its output, and `import` can be repeated.

**Test.** `TestExportEndsWithTheMarkerAfterAHangup` fails without the fix.

**Cost.** None.
