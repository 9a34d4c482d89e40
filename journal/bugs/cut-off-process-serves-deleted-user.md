# A node without a link to the controllers served a deleted user

**Found by** a model-run test of known issues. The deleted user wrote through that node to the healthy cluster for the whole test, 15 minutes.

**Cause.** A process without a session compared state versions with other nodes only when a request stalled. While all primaries answered, it kept its last state.

**Fix.** About a second after the end of its session, a node or gateway starts to poll eight nodes per round for a newer state (`Exchange.Tick`).
Rounds are 250 ms to 1 s apart, and rotate through the connected nodes, or through all nodes if fewer than eight are connected.
A node never installs a peer's state that ends its own registration, so authentication also uses a fetched state that is not installed.

**Alternatives and other places.** Refusing requests without a leader would stop healthy shards. Polling all nodes would build a full mesh of connections during an outage.
A process that reaches no node with a newer state still keeps its users, and a cut-off one accepts a deleted user until its next poll.
Polling hid the mutation "ignore a gateway's newer state version", which now disables both mechanisms.

**Test.** `TestProcessWithoutSessionPollsForNewerStates` and `TestRemovedNodeAuthenticatesWithThePeerState` failed without the fix.

**Cost.** Up to 32 small messages per second and process without a leader, and a whole state per round that finds a newer one.
No message or format is new.
