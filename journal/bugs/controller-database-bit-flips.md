# A flipped bit in bbolt's pages makes a controller panic

**Symptom.** A model-run test of earlier leads found it. Of 675 flips, 14 caused a panic and 3 grew a file to 1 GiB.

**Cause.** Only values had checksums. Page headers, element offsets and the freelist were trusted.

**Fix.** A start reads the file and verifies the page structure and every record's checksum before bbolt uses it. bbolt's own check was rejected after
reading it: it follows corrupt offsets in mapped memory on its own goroutine.

**Test.** `TestDatabaseBitFlipIsRefusedOrHarmless` panicked without the verification.

**Cost and limits.** The start holds the file in memory once, and the code depends on bbolt's format. A flip in the newest meta page looks like a torn
write and discards one transaction, which the recovery treats as an old disk.
