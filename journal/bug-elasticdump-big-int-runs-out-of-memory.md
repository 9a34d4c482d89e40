# `elasticdump --support-big-int` runs out of memory on large documents

**Found by** a model-run test of the fixes. With 100 documents of 2 MiB and the default `--limit`, Node.js 20 aborted at its heap limit of 4 GiB. Without that flag, or with `--limit=4`, the dump completes.
It is an unreleased consequence of [the streamed pages](bug-elasticdump-size-truncates.md): before them, a page ended at 8 MiB.

**Cause.** A page now has the `--limit` documents that the client asks for, and that flag selects a parser that needs over 20 bytes per character.

**Why it is not fixed.** A request shows neither `--support-big-int` nor `--size`. With shorter pages, `--size` silently falls short again. This failure is visible and loses nothing, so the streamed pages stay.

**Open.** The server returns the page that the client asked for, but this dump worked with `99148f8`. The changelog has the step for those who relied on the smaller pages.
`tests/knownbugs/testdata/gaps/elasticdump-big-int-runs-out-of-memory/repro.py` is expected to fail.
