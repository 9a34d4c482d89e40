# `accept-data-loss` can skip the writes of a live log copy

**Found by** [a model-run reading](second-reading-of-version-5.md), which has both schedules. It is open, and no fix has been tried.

The command should fetch the writes of a live log copy into the copy that it promotes. In two cases it promotes without them. The log copy stays on its disk, and `salvage` can read it.

| Case | Cause | Evidence | Likely fix |
|---|---|---|---|
| The chosen node was the first to register in its cluster, and has never restarted | `attachLogCopy` forces a fetch by marking the copy as verified under incarnation 1, which is that node's current one | The script reproduces it in the simulator, and its control passes | A mark that cannot be a current incarnation |
| The chosen copy is a rebuild on the log copy's own node | `chooseLogCopy` skips a log copy on the chosen node, and `status` advises that node | Only read | Rank the copies by the position that each reaches after a fetch, and allow a fetch within one node |

A first attempt to reproduce the first case paused the node instead of cutting it off. It received the buffered entries when it resumed, and so lacked nothing.
