# Repeated starts on a full disk used up the startup reserve

**Found by** a model-run test of the fixes, as one exit in a record with power cuts, and then repeated with a script. It is what [an earlier fix](second-start-on-full-disk-fails.md) left.
Another program took every free byte between the starts. The reserve fell from 4,096 to 2,048, 1,088 and 640 KiB, and the ninth to eleventh start exited with `no space left on device`.

**Cause.** A start deletes the reserve, and the node took back only half of the free space. The file was not synced either, and each change of its size deleted it first.

**Fix.** One second after its start, once the log has a writable segment, the node takes back all space that its write buffers do not need. It stops doing so when the reserve is whole,
or has been shrunk for a deletion. The file is resized in place, and a growth is synced. The reserve then had 4,096 KiB at each of 12 starts.

**Not chosen.** Taking the space back at once leaves none for the log's first segment, without which no shard serves, or for the flush that releases the previous segments.

**Elsewhere.** The flush reserve is still not synced: every start deletes it, and does not depend on it.

**Test.** `TestRepeatedStartsOnAFullDiskKeepTheReserve` fails without the fix. It ends by deleting an index. No test cuts the power after a growth.

**Cost and limit.** A few fsyncs for each growth. A program that takes the freed space within that second still keeps it.
