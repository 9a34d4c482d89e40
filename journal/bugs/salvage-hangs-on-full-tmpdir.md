# `syncset salvage` hangs and ignores SIGTERM once `$TMPDIR` is full (open)

**Found by** a model-run test. `tests/knownbugs/testdata/assumptions/salvage-hangs-on-full-tmpdir/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** `Export` and `addRecord` (`internal/tools/salvage/salvage.go`) assume that `pebble.DB.Set` returns a write error. Pebble repeats a failed flush forever, and blocks `Set` once two memtables are full. `Set` has no context, and the signal handler only cancels one. No `EventListener.BackgroundError` is set.

### Steps

1. Write 250 MiB of documents to one shard, and stop its node.
2. Run `syncset salvage` with `TMPDIR` on a tmpfs of 32 MiB. This needs root.
3. Send SIGTERM after 45 s.

**Expected.** The command exits with an error that names the lack of space.

**Got.** It still runs after 45 s, and 15 s after SIGTERM. It logs over 2,500 lines of `level=INFO msg="background error: write ...: no space left on device"`.

**Repeated.** 2 of 2 runs on a0859184, with `SYNCSET=/path/to/syncset ./repro.py`.

**Control.** With `--control`, `$TMPDIR` has space, and 4,000 documents are exported. It ran once, and passed.
