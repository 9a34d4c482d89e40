# A returning node reads every table that it keeps (open)

**Found by** [the slice's bytes by purpose](../disk-bytes.md#why-a-catch-up-took-so-long). No data is lost.

**Trigger.** A node returns after its peers have trimmed their logs.

**Cause.** A rebuild links the outdated copy's tables, and checks the hash of each before it installs them. While writes are slow, those reads get half of `--recovery-rate` and a share of the paced rate.
By calculation, 5 TB then take up to 26 hours, and 1.4 hours at 1 GB/s. Each shard lacks its third copy until its turn has ended.

**No fix was attempted.** Leaving the check to the scrub would be as safe as a catch-up from the log. But the outdated copy shares the files, so a rebuild that replaces a damaged copy could link the same bad file again.
A fix could skip the tables that the scrub has checked recently, if the scrub recorded that durably.

**Test.** `tests/knownbugs/testdata/gaps/returning-node-reads-all-tables/repro.py` is expected to fail. A node that missed 2% of a copy read 100% of it, and 0% with `--control`.
