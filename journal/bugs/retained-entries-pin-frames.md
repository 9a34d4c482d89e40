# One full disk made the memory of the healthy nodes grow without bound

**Found by** a model-run test under load. With one disk full, and small documents beside large ones, a node with a budget of 512 MiB had 2,064 MiB after 45 s.

**Cause.** A decoded entry refers to the frame that carried it, which has the documents of other shards too. A primary kept small entries for the copy on the full disk, and was charged only their own size.

**Fix.** An entry that waits [gets memory of its own](../frame-references.md).

**Test.** `TestWaitingMessagesReleaseTheirFrames`.
