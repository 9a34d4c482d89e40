# Deleting an index on a full disk ended the nodes

**Found by** a model-run test of the known issues. The cluster state grew while the disks had no free block. The deletion of an index then ended all
three nodes with "save the cluster state: no space left on device".

**Cause.** `Record.Save` failed if it could not enlarge its spare space, although the value still fitted. A node must save a state with a deletion,
and exited after any error.

**Fix.** A lack of spare space is no error. That alone would pass the first case, and fail for a state that has outgrown its file. So the node then
frees its startup reserve of 4 MiB, and waits for space instead of exiting.

**What remains.** A state that has grown by more than that reserve waits until something else frees space. The node reports a hung disk meanwhile.

**Test.** `TestIndexIsDeletedAfterTheStateHasGrownOnAFullDisk`, which needs root. Without the fix the deletion gets no response.

**Cost.** The node has no startup reserve until its disk has space again.
