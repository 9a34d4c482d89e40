# `_forcemerge` hung beside a damaged copy

**Found by** a model-run test of the storage. `_forcemerge` of a healthy index gave no response in 140 s, while another index had a damaged copy with
80 MB of unflushed entries.

**Cause.** A damaged copy is never flushed, so its entries must be appended again before their segments are erased. The log did that only while they
were at most half of it, so as not to copy itself in a circle.

**Fix.** That limit does not apply to an erased segment. An erasure ends at a fixed segment, so it repeats each entry once.

**Test.** `TestEraseHistoryRepeatsALogThatIsMostlyUnflushed`, which I saw time out without the fix.

**Cost.** Each erasure writes a damaged copy's unflushed entries once more.
