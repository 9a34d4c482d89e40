# A copy trims the entries that it fetches from a log copy (open)

**Found by** `TestLogCopyIsReportedRestartedAndReplaced`, in about 1 of 12 runs [on a busy machine](../tests/busy-machine.md). A shard with a log copy lost its primary, and both earlier members returned.
One was promoted. The other needed a snapshot, although it had the entry at `log_start`. No write was lost, and the log copy stays a member meanwhile.

**Cause.** `findLogStartPin` keeps the log from `log_start` on only for members. A candidate is no member while it fetches, so a flush during the fetch lets it trim beyond `--log-retention-size`.
A copy that has not fetched the same entries before the promotion then finds a gap. By the code, so would the replacement of a failed log copy; that was not run.

**Wrong guess.** That the two members had been killed one entry apart. That gives the same symptom, but the test failed again with equal copies.

**Not fixed.** Pinning for base copies too would also hold the log of a slow copy that a log copy replaces, and could block its erasure. The pin should last from the start of a fetch to the promotion.

**Test.** The script shows it in 3 of 3 runs with 32 MB in the log copy, and in none of 2 with 32 KB. The Go tests restart the returning nodes with a larger retention.
