# One engine

## Problem

`4e7be89` read disk version 1 in place. A copy's part of the Pebble database was its first run until a background merge converted it, so every
read, merge, snapshot and validation had a second path, and a new node opened an empty database. The code that wrote version 1, its key filters, its
purge and the file system's rules for Pebble's manifest were about 1,500 lines.

## Options

| Question | Options | Choice |
|---|---|---|
| When to convert | In the background; once, in `Open` | In `Open`. A cluster that cannot stop converts in the background with `4e7be89` |
| How to free each copy's space | Keep the database until the end, as the prototype did; `Excise` in a writable database; delete its table files beside a read-only database | Delete the files. The first needs twice the node's data. `Excise` writes Pebble's manifest, which cannot fail on a full disk, so it would have kept most of the file system wrapper. No table spans two copies |
| What commits a copy | A journal file; the copy's manifest | The manifest. Every copy gets one, also an empty copy: otherwise a crash during the database's deletion would leave an empty copy that looks unconverted beside an unreadable database |
| A missing database | Open its copies empty, as the prototype did; damaged | Damaged. The catalog's `flushedSeqNo`, or a manifest that starts with an external run, proves that there was data |
| Compression | Zstandard, as the background conversion used; S2 | S2. The cluster is stopped meanwhile |
| Controllers | Open version 1 silently; need the flag too | The flag. An upgraded controller that won an election in a running cluster of version 1 would raise the version, and end the chance of a rollback |
| How the leader raises the version | `raise_version`; a new command | `leave_version1`. `raise_version` is refused while a registered node is of `c95852f`, and that rule must replay unchanged. A controller of `4e7be89` stops at the new command, instead of computing another state |

## What failed

- Listing all tables once per copy failed from the second copy on: `DB.SSTables` looks up every file, even with the consistency check off. The listing is now
  limited to one copy's keys. That still failed after a kill between two deletions, and left the copy's other tables until the end, so a node with room for one copy
  could not finish. The crash tests missed it, because Pebble's `CrashClone` undoes every unsynced deletion. `DebugCurrentVersion` lists the tables without looking them up.
- The first version treated every unknown file in `engine/` as part of the database, and would have deleted `lost+found`.

## Speed

`c95852f` wrote 700,000 operations to ten shards of one node, of which 17% were updates and 8% deletions. That left 514,533 documents of random hexadecimal text, with 0.2 to 5 KB each,
in 1,102 MB of tables. Each run converted a fresh copy of that directory, from the page cache to the virtual machine's disk. It was timed from the start of the process until the database's
manifest was gone, on 32 cores with a load average of 72 to 81.

| Run | Seconds | MB/s of old tables |
|---|---|---|
| 1 | 6.8 | 163 |
| 2 | 5.6 | 195 |
| 3 | 7.2 | 152 |

The conversion reads on one thread, so small documents and a cold cache will be slower. The new tables had 1,087 MB.

## What it costs

A half-converted node that is killed during its conversion, and then rolled back to `4e7be89`, finds tables missing. That release marks the copies that are
still in the database as damaged, and they are rebuilt from the other copies.
