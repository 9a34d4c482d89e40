# The image of a single controller led after a request from a new node

**Found by** a model-run test of what [an earlier fix](old-disk-of-first-controller.md) left open.
The first of three controllers returned with an image from when it was the only one. The other two were down, and the nodes were paused while a new node started. It led with the old state, and all nodes exited with "has lost committed changes".

**Cause.** A restarted sole voter [waits for a first request](first-controller-image-after-power-cut.md), and took the lack of newer voters in it as evidence. A process that has never had a leader cannot know any.

**Fix.** Such a process no longer ends the wait while the controller's log lists a node that could still return. A new node of the same name rules that node out, so a replaced disk needs no operator.
A longer timeout was rejected: it delays every restart and still leaves a window.

**Test.** `TestRestartedSoleVoterIgnoresNewNodesWhileAKnownNodeCanReturn`, seen to fail without the fix.

**Cost.** If a single controller restarts and all nodes are replaced under other names, it needs `override-recovery`.

**What cannot be fixed.** Take an image, and a node that has been down since before the group grew, or an image from before the first node. Let only the image and that node, or a new one, run. Both disks and all messages equal those of a run in which the
group never grew, and in that run the controller must lead. So it leads in both, and only the nodes' own check protects their data. The same holds for an operator's command as the first request.
