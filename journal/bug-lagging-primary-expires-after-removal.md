# A reconnected primary expires documents after the retention was removed

**Found by** a model-run test of the fixes.

**Severity:** low. A gap of 23078ba.

**Promise:** D21 (`null` ends expiry).

**Trigger:** the primary of an index without replicas cannot reach controllers or nodes when documents become due. `retention: null` is acknowledged, and the partition ends.

**Effect:** a gateway reads 100 documents after the acknowledgement, and 0 after the partition.

**Cause (from the code):** the node replays each missed delta, and `applyRetentionClock` acts on ticks that precede the settings change.

**Repeated:** 3 of 3; the control passes. `--replicas`: 0 of 2. a14b9e9 has it too. On 99148f8 the final count is 0 too, but reads fail during the partition, so the script exits 0.

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/history/lagging-primary-expires-after-removal/repro.py` is expected to fail.
