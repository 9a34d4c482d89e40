# One definition of a full disk, and a start that needs no copy

**Problem.** Model-run tests found five faults on full disks. "Full" had three definitions: `statfs` for the node's health, a refused write for the log, and a refused flush for the engine.
A start also needed more than its reserve: up to 16 MiB and an inode, for a copy of the newest log segment.

**Design.**

- `diskspace.Usage.IsFull` is the only definition: below the watermark, without inodes, or while the log or a flush waits for space.
- `statfs` omits some quotas. At a start and after a refused write, `QuotaProbe` allocates a file of up to 16 MiB, and what fits becomes the free size. The reserves, the trimming of the log and the merges then follow their usual rules.
- A flush reserve that cannot grow is the first sign of such a quota. The node then refuses writes and flushes at once, into the space of the previous reserve.
  Without that, a shorter retention failed to free a btrfs quota of 120 MiB in 2 of 12 trials, and with it in none of 8.
- The log waits for the space of a write or a removal. A segment that cannot be renamed for reuse is removed instead. A failed fsync never counts as a lack of space.
- A start that cannot copy the newest segment closes it in place. 64 empty files reserve inodes. A start that still lacks space is repeated every second within the process.
- A flush omits expired documents, and after a refusal it includes the buffers through the latest expiry.
- The event loop refuses writes while the buffers exceed half of the last measured free space, so no burst between two measurements takes the space of its own flush. That costs two atomic loads per iteration.

| Option | Why not |
|---|---|
| A reserve as large as the newest segment | A large record grows a segment beyond any fixed size, and another program can take whatever a start frees |
| Always close the segment in place | It overwrites the last batch, which can be acknowledged, with the same bytes. A disk that garbles a block during a power loss would damage it, so the copy stays the first choice |
| Only report the refusal as "full" | The reserves would trust `statfs`, and take back at once the space that a start at a quota needs. A spare segment of 256 KiB would end the state, and the next one begin it again |
| Repeat a refused flush without postings | Indexed searches would fail until the build has 1.5 watermarks of space. Expired documents need neither records nor postings |

**Limits.**

- A start must store its incarnation, and each primary an entry of its term. If the file system refuses every write, or has nothing left of the reserve, the process waits and serves no reads.
- While the write buffers do not fit, each start keeps one small segment and one inode. A program that keeps taking all freed space halved the reserve at each start, from 4 MiB to 128 KiB in six starts. Reads continued in a recycled segment, but an expiry then had no space for its manifest.
- Recording new damage, or the entries of a torn batch, can need more than the reserve. That start waits too.
- A quota that `statfs` omits has no watermark. A spare segment can take the space of the freed flush reserve, so writes stopped at 101 of 120 MiB until a restart or a deletion. An expiry [often does not help](bugs/expiry-does-not-free-quota.md).
