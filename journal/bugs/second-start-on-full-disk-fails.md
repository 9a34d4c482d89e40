# The second start on a full disk failed

**Found by** a model-run test of the core. Another program kept the disk full, and the node's second start exited with `no space left on device`.

**Cause.** A start deletes `startup-reserve`, and the node recreated it only with free space above the watermark. The other program took what the first start had freed.

**Fix.** Below the watermark the reserve also grows, up to half of the space that the write buffers do not need. It does not grow while an expiry waits for a flush.
Taking all of the space would leave none for the deletion that frees the disk.

**Test.** `TestStartupReserveGrowsBelowTheWatermark`.

**Cost.** If a start frees only the reserve, and another program takes every free byte each time, each start halves the reserve. [A later fix](repeated-starts-exhaust-reserve.md) takes the rest back.
