# Where the time goes

## Questions for separate machines

These were written before the runs.

1. On one machine, [the slice](slice-scenario.md) stalls for seconds during its backup and during a returned node's catch-up. Its three nodes and the backup share one disk.
   Do the stalls remain when each node has its own disk, and 2 ms to the other zones? Three nodes and two generators answer that, and rehearse the driver.
2. At the full size of 24 nodes, 3,000 shards, 350,000 writes/s and 100,000 reads/s, a depot batch waits for the slowest of nearly all nodes, and a zone's loss promotes 1,000 primaries.
   Where does the time go then, and how far is each phase from the hardware's limit? One machine has a tenth of the necessary cores.
