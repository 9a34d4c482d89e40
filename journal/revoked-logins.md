# Revoked users, passwords and the log of changes

## Revoked scanners

`4e7be89` ran a bcrypt comparison for every wrong password, so that timing would not reveal which users exist. A revoked fleet then filled the queue of its address, or all 256 queues.
One node, 600 deleted scanners on one address at one request a second for 12 s, and an administrator's first login (one run each, on a busy machine):

| | Scanners | Administrator |
|---|---|---|
| `4e7be89` | 6,398 got 429, and 292 got 401 | 429, 8 of 8 times |
| Now | 7,034 got 401 | 200, 8 of 8 times; the first after 91 ms |

| Option | Verdict |
|---|---|
| Skip bcrypt only for passwords of the generated form | Not built. A deleted fleet with chosen passwords would still fill the queue |
| Sleep for a comparison's duration instead | Not built. It hides nothing once the queue is busy |
| Skip bcrypt for a user without a bcrypt hash | Built. Timing now shows which names have a chosen password |
| A separate queue for users with `admin:*` | Built. A fleet whose chosen passwords were replaced still needs one comparison each, and gets 429 meanwhile |

The cache of rejections held 4,096 entries, fewer than a fleet, so a large one never got past the queue. It now holds twice the limit on users. Cheap rejections have their own set, because they could evict the others.

## A node whose disk hangs

A node applies states in order, and saves some before it applies them. While such a save hung, the node never saw the next state, in which a user was deleted.

| Option | Verdict |
|---|---|
| Refuse once readiness fails | Not enough: that takes 3 s |
| Decode deltas ahead on another goroutine | Not built. It changes the order of states and messages in the session, on which replication relies |
| Make requests wait during every save | Not built. It adds an fsync to requests during each failover |
| Authenticate against the state being applied, and make requests wait once that has taken 100 ms | Built. They get 503 after 2 s, or at once when readiness fails |

The first version ended the wait with the slow state. The deletion was then still queued, so a client that kept retrying could get in as the disk recovered. The wait now ends with a linearizable read of the state version,
or after 1 s without a control plane. A deletion can be hidden for the first 100 ms of a hang, so [its acknowledgement waits](tests/review-of-access-and-log-fixes.md#faults) for the nodes.

## Password files

The released reader kept everything but a UTF-8 byte-order mark and final line ends. Spaces around the password are now refused instead of removed: `echo password > file` in `cmd.exe` adds one,
but the release also accepted them as part of a password, so either guess would lock somebody out.

## The log of changes

The routing layer writes the line, so a new route cannot omit it. Bodies and error reasons are left out, because a refused repository setting or grant can be a misplaced secret. Handlers add validated details.
The user's name was parsed more strictly for the log than for authentication, so two spaces after `Basic` logged a deletion without a name.

| Fault | Test, which fails on `4e7be89` |
|---|---|
| A deleted user on a node with a hung disk, and `OPTIONS /` | `faults`: `TestDeletedUserIsRefusedByANodeWithAHungDisk` |
| Revoked scanners | `auth`: `TestRevokedScannersGet401WithoutBcrypt`, `TestAdministratorLogsInWhileOtherComparisonsAreQueued` |
| No log line names the user | `frontend`: `TestEveryAdministrativeChangeIsLoggedOnceWithItsUser`, `TestChangeLogHasDetailsAndNoSecrets` |
| A password file in UTF-16, or with a last line of spaces | `cmd/syncset`: `TestPasswordFileWorksOrIsRefusedWithTheCause` |
