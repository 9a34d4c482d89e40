# Repeated starts on a full disk use up the startup reserve (open)

**Found by** a model-run test of the fixes, as one exit in a record with power cuts, and then repeated with a script. It is what [an earlier fix](bug-second-start-on-full-disk-fails.md) leaves.
Another program takes every free byte between the starts. The ninth start exited with `no space left on device`; with `99148f8`, the third did. One run each. No data is lost, and the node starts once space is freed.

**Cause.** A start deletes the reserve, and the node takes back only half of the free space, so that a deletion can still write. The other program takes the rest.

**No fix was attempted.** The reserve could take all the space back, and be shrunk for each write that precedes a deletion.
The exit in the record came after only two such starts, so the reserve, which is not synced, may also be lost in a power cut. That was not repeated.

**Test.** `tests/knownbugs/testdata/gaps/repeated-starts-exhaust-reserve/repro.py` is expected to fail.
