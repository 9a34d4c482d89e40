# An export that failed before its first line looked complete

**Found by** a model-run test of the clients.

**How it showed.** With shard 0 down, `export | import` printed nothing, and the import exited with 0.

**Cause.** `Export` wrote `INCOMPLETE EXPORT` only after a first document.

**Fix.** It writes the marker after every error.

**Elsewhere.** A failure to connect or to log in returned even earlier, and now has the marker too. An export to a file appears only when complete.

**Test.** `TestExportThatFailsAtOnceEndsWithTheMarker` fails without the fix.

**Cost.** None.
