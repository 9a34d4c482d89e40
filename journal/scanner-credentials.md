# Credentials for 20,000 scanners

With one user per scanner, `c95852f` failed in three ways: it held 10,000 users, its bcrypt logins ran at 14 a second per node, and each user change hashed
all users (`ComputeUsersDigest`), on the node and inside every controller's Raft apply.

## Choices

- **A fast hash for generated passwords.** bcrypt protects guessable passwords, and 130 random bits are not guessable. The prefix `ssk_` marks such a password, and the
  state holds SHA-256 of name and password. The client generates it, so a lost response to an API caller loses no secret. A wrong password still takes the throttled bcrypt path,
  so timing does not reveal which users exist ([since reversed](revoked-logins.md)). Not built: more bcrypt threads (2,000 logins cost about 140 CPU-seconds), and sharing caches between nodes.
- **`UserChanges`** carries up to 500 users and the records that it expects, instead of a digest of all. A test bounds one user's delta at 200 bytes and the snapshot at 100 bytes per user.
- **Up to three old passwords**, not one. If the command's outcome is unknown, the operator repeats it, and a single slot would then drop the password that the fleet still uses.
- **Unfamiliar credentials first refresh the state.** Otherwise a node that has not yet received an acknowledged change answers 401. Refreshes are shared, and a cached rejection causes none.
- **`create` never creates an index**, so a stolen scanner cannot use up the cluster's indices. A 409 still tells it that an id exists, and its version.

## Measurements

`go test ./tests/deployment -run '^$' -bench RackReconnection -benchtime 1x`: ten nodes in ten racks with TLS, 20,000 users, and 17,000 other connected
scanners that write 8,500 scans a second. One node is killed, and its 2,000 scanners each make a full handshake with a random survivor and write. A survivor
gets 222 of them; with 150 nodes it would get 15. Clients and servers shared a 32-core AMD EPYC machine that other work kept at a load average of 90 to 135.

| Run | Registering 20,000 users | Kill to acknowledged write: median | Slowest | Failed requests |
|---|---|---|---|---|
| 1 | 1.5 s | 0.75 s | 0.85 s | 0 |
| 2 | 2.3 s | 0.67 s | 0.91 s | 0 |
| 3 | 1.6 s | 1.61 s | 1.89 s | 0 |

The target is 2 s. An earlier prototype, whose load differed, measured 2.3 to 2.6 s. Not measured: the full 350,000 writes a second, and a silent rack, where the scanners' own timeout adds to the time.
