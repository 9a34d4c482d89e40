# Bugs found by faults on real processes

`syncset chaos` and `tests/faults` run the shipped binary, so they cover what the simulator replaces: hashicorp/raft, Pebble, the
log, sockets and HTTP. `tests/README.md` describes them. They found three bugs, all of which left a process down or waiting. They
found no lost write, stale read or double application.

## Bugs

### A controller with an old disk waited forever after its peers were replaced

Found after 1,194 s of seed 23 (4 nodes, 3 controllers). `controller0` and `controller2` had each been wiped and had rejoined under
new ids. Then `controller1` was rolled back to an image from before both. It reported "waits for 2 of the controllers [controller2,
controller0]" for 90 s, while both were healthy.

A recovering controller asks the voters in the newest log that it knows, which at first is its own. Both ids there were gone, and
their successors at the same addresses refused requests that named another id. With one peer replaced, the other's report supplies
the current voters, which is why shorter runs passed. The recovery model has no membership changes.

A successor now attaches its report to the refusal. The report supplies the voters but does not count as a witness's reply, so the
number of witnesses is unchanged. `TestOldDiskRecoversAfterAllPeersWereReplaced` fails without the change.

### A flipped bit in a table kept the node from starting

`TestBitFlipsAreRepaired`, and the `corrupt` fault within a second. The engine returned a checksum error from `Open`, the process
exited, and its copies were never reported as damaged. The engine now opens and flags them.

### A flipped bit in Pebble's manifest did the same

Pebble read the corrupt record as the manifest's end, and then failed on a table that a later record had deleted. The engine now
detects a truncated manifest and flags all copies.

## Can the checks fail?

Three mutants of `internal/core/replication` ran for at most 60 s with seed 1, 4 nodes and 3 controllers.

| Mutation | Result |
|---|---|
| Reads skip the confirmation round | 70 of 11,498 keys not linearizable |
| The global checkpoint ignores a failed member whose removal is not committed | Copies differed after 12 s |
| A retry does not look for its first attempt | 130 of 11,438 keys violated, including a 409 for a write that was visible |

## Design of the harness

- **Partitions.** Firewall rules or namespaces need privileges. Each process instead gets its own loopback address and advertises a
  proxy. The proxy holds bytes and closes back, and delivers them on healing, which also tests late messages. Its kernel still
  acknowledges the bytes, so TCP-level timeouts fire later than on a real network.
- **Cost of checking.** A write with an unknown outcome stays concurrent with everything after it, so the search can double with each
  one. A hot key is replaced after 400 operations or 6 unresolved writes. No key reached the checker's 2-minute timeout,
  but the whole check of seed 42 took over a minute on the overloaded machine, so that margin may be small.
- **Versions in the model.** A register of values alone accepts an unconditional write that is applied twice in a row. `_version` exposes it.
- **Rollbacks.** The first version restored only images from earlier kills, and one 60 s schedule had no disk fault among 34. Images
  are now also taken from a paused process, which gives an old disk of the current incarnation.

## Runs

The machine had a load average of 60 to 240 on 32 cores, and most runs had the lowest priority. Up to four runs were concurrent.

| Code | Seeds | Seconds | Faults | Result |
|---|---|---|---|---|
| Several early commits, mostly without `corrupt` | 1 to 12 | 3,150 | 1,744 | Passed |
| `8a36d90` | 21, 22 | 2,409 | 1,068 | Passed |
| `8a36d90` | 23 | 1,286 | 526 | The controller bug above; the history was linearizable |
| `ac69bc3`, with `drain` and `temporary-index` | 31 to 33 | 480 | 281 | Passed; interrupted to pick up the fix |
| `16bdb7c`, with the fix | 23, 41, 42 | 1,993 | 963 | Passed |

The passing runs add up to 134 minutes and 4,056 faults, of which 33 minutes are on the fixed commit. Timing is not reproducible, so
the second run of seed 23 is not a replay; the regression test is the evidence for the fix.

The first row omits attempts that ended within a minute: two on invalid flags, one on the table bug above, and one on the
harness's own error below.

## Mistakes in the tests

- `TestBitFlipsAreRepaired` first required a snapshot as proof of a rebuild. A short log rebuilds a copy without one, so it now
  requires new copy ids.
- The log's crash test shared one random generator between two goroutines, which the race detector reported.
- The `corrupt` fault tried to read a subdirectory of the engine as a file.

## Observed and left

- The longest time from healing to green with verified copies was 24 s, on the overloaded machine; it was often under 1 s. One run
  with `--recovery-rate 256KiB` took 79 s.
- A flipped bit in Pebble's `OPTIONS` file, which holds no data, damages all of the node's copies. That is safe but rebuilds more than needed.
