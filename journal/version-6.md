# Cluster version 6, and the end of version 4

## Decision

Every fix that needs a new format, Raft command or message shares version 6, behind a constant that names the fix. [A cluster runs at two versions only](two-cluster-versions.md), so the code that ran only at version 4 is deleted:
commit records, expiry without time marks, the rules for copies beside 0.4.0, and the checks that refused features of version 5. Their 17 simulator scenarios and their mutations went with them.

Data of version 4 still opens through `--convert-data`. The state machine therefore still replays entries of that version, and recorded logs of versions 4 and 5 must give the same states as in their releases.

## Cost

The benchmarks compare 0.5.0 with this release.
