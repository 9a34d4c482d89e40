# At a quota, expiry frees no space and writes stay refused (open)

**Found by** a model-run test. `tests/knownbugs/testdata/storage/expiry-does-not-free-quota/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** From the code, the node's log and its files. Expired tables are deleted only after a flush of the copy's buffer, and at a quota that `df` omits, that flush often has no space.
In the stuck nodes, `flush-reserve` was gone, 8 to 90 MiB of log remained, and the flush failed with EDQUOT. In four that were examined, 0 to 8 MiB were writable.
A successful flush, or a probe of 16 MiB, makes the node trust `statfs` and accept writes again, and new segments take the space of a freed reserve.
`listNextBuffers` omits nothing, because the buffered documents have not expired. The 110 MiB of expired tables cannot be used for the flush that would release them.

In 2 of the 11 failures nothing expired at all, probably because the log had no space for the entry.

### Steps

1. Start one node on btrfs with a quota of 300 MiB. Create an index with a retention of 90 days.
2. Write 30,000 documents of 4 KB. 20 s later, write more until they are refused.
3. Shorten the retention until only the first documents are due, and raise it again.

**Expected.** Their tables are deleted, and writes resume.

**Got.** The tables stay, writes are refused for all 60 s, and health is red. A restart resumed the writes in 5 of 8 attempts.

**Repeated.** 11 of 18 clusters on f0011c92, which includes 9804af25, with quotas of 300 and 400 MiB and waits of 35 to 60 s. Three of three runs of the script showed it, one with `WRITE_INTERVAL=0.08` (under 5 MB/s).
Only btrfs quotas were tried. Their delayed accounting may contribute, but `btrfs filesystem sync` did not resume the writes (4 of 4).

**Control.** With the same limit as the size of a tmpfs, writes resume (6 of 6).

**a0859184** fails earlier, before its first flush (3 of 3).

**Suggested fix.** Delete fully expired runs by a commit that needs no flush, with an expiry horizon in the manifest that may exceed its applied position, and lend the startup reserve to the log for the entry.
That also fixes `flush-reserve-omits-postings`. Alternatively, accept writes only while the flush reserve is allocated, and keep the log from taking it. Until then, list it as a known issue: raise the quota.
