# A disk from before recover-cluster blocks other controllers' restarts

**Symptom.** A model-run test of the operator's tools found it. A restarted controller waited for voters that no longer existed.

**Cause.** The old controller answered a request for another id with its own report, whose higher term made it the newest.

**Fix.** It gives that report only to a known member of its group, and sends no generations in response to a request for another id.

**Test.** The last assertion of `TestControllerOfEarlierGroupIsNotAdded`, which failed without the fix.

**Cost and limits.** A leftover controller that runs an earlier release still sends its report.
