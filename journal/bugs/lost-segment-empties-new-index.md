# A lost log segment emptied the copy of a new index

**Found by** a model-run test of disk faults (`disks/lost-segment-empties-new-index`). A node acknowledged a write to a new index while another index was flushing, crashed, and lost the log segment.
It then promoted the copy empty, and answered 404.

**Cause.** A gap in the log damages the copies that the catalog, a readable record or the saved cluster state names. The node that relays a creation saves the state before the
placement, after which `NeedsSaving` asked for no further save. So only the log named the copy. [A copy that has just moved](lost-segment-empties-moved-copy.md) had the same cause.

**Fix.** The log reports a batch only once the saved state lists every copy that has entries in it (`internal/node/unsaved_copies.go`). The save starts when the copy is created.

| Option | Result |
|---|---|
| Extend `NeedsSaving` to every new copy | The save precedes the application of the state. A node whose disk hangs or fills just as it gets a log copy would apply no further state, and stop forwarding requests |
| After a gap, damage each unknown copy of the leader's first state | No save, but the gap must be stored until then, also across starts and for states from peers, and copies placed later are damaged for nothing |
| Delay the log's report (chosen) | The save overlaps the round trip that brings the first entries, and the log's own sync. A hung disk shows as a pending sync |

**Test.** `TestLogReportsANewCopysEntriesOnlyOnceTheSavedStateListsIt`, which failed without the fix.

**Cost.** One map lookup per append. The batch with a new copy's first entries waits for the rest of one save of the state.

**Limit.** A copy that is unlisted, listed again and made a member without a new entry, all before the catalog has it, is named only by the next periodic save.
