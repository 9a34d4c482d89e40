# A repository's rates cannot be changed while a snapshot runs (open)

**Found by** a model-run test of the operator's tools, also on `99148f8`. `status` advised raising the rate for a slow, overdue snapshot, and that request got 409. So does a higher rate for a running restore.

**Cause.** `Repository.HasLocation` compares all settings. The replicated state uses it to refuse the progress of a snapshot whose repository has changed, so no setting may change while one runs.

**No fix was tried.** Leaving the rates out of that comparison changes how committed commands apply, and so needs a cluster version and tests of mixed clusters. Nothing is lost, and the refusal names its cause.
`status` now advises steps that work.

**Test.** `tests/knownbugs/testdata/gaps/overdue-backup-remedy-refused/repro.py` is expected to fail.
