# A controller that missed two moves does not recover

**Symptom.** A model-run test of the operator's tools found it. It kept dialing its peers' old addresses.

**Cause.** Each conversion of its own outdated report overwrote the addresses that it had learned.

**Fix.** The report with the newest log position decides each address, and recovering peers send their report with their requests.

**Test.** `TestOlderReportKeepsNewerAddress` failed without the comparison.

**Cost and limits.** None.
