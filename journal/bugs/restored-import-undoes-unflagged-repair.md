# The import of a restored index undid a repair that the record did not show

**Found by** a model-run test of the imports on real processes.

**How it showed.** A version was repaired before `finalize-upgrade`, or before a standby's first copy. The procedure for a shortened retention stored the wrong, higher version again, and exited with 0.

**Cause.** A record without `VersionWasLowered` counted as never repaired, although the flag is only absent where nobody saw the repair.

| Option | Verdict |
|---|---|
| Carry the flag in pages and lines | Not enough: no record of cluster version 5 has it |
| Remember the `seq_no` of the finalization | Not enough: a later write hides an earlier repair |
| Never let a restored line replace a later write | Safe, but the manual promises to correct the state that a late scan has stored while the higher one was missing |
| A flag that proves the opposite | Chosen |

**Fix.** An external write to a key without a record sets `VersionWasNeverForced`. Ordinary writes inherit it, and a forced write or a merge clears it. A restored line replaces a later or unrelated record only with that proof, and is otherwise listed.
`--prefer-higher-version` still decides between writes of two histories without it, because it would otherwise refuse every key that release 0.5.0 has written.

**Test.** `TestModelOfARestoredImportAllowsForUnknownRepairsAndPurges`, with the old rule as a mutation.

**Cost.** One byte in the log entry of an externally versioned write. A stored record is no longer.
