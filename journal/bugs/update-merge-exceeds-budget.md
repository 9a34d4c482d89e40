# A merge took 80 times the size of its update

**Found by** model-run tests of the limits, and a model-labelled review. Two valid updates took 2.6 GiB.

**Cause.** `readChange` built a map and a slice for every object of the partial document.

**Fix.** The partial document is one array of offsets, with 20 bytes per member. Only an object that is merged gets a sorted index.
It gave the old merge's output for 150,000 random pairs.

**Test.** `TestMergeMemoryIsProportionalToTheBody` failed without the fix.

**Cost and remaining work.** The array takes up to four times the update's size. The two merge workers bound that, but it is not charged.
