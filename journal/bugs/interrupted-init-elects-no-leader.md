# A controller that crashes during init never elects a leader

**Symptom.** A model-run test of power cuts found it. A second `init` was refused too.

**Cause.** The library stores the first term and the first entry in two transactions, and refuses to bootstrap once a term exists.

**Fix.** A founder whose term is 1 hides that term from the bootstrap, which still refuses if there is a log or a snapshot.

**Test.** `TestInterruptedBootstrapIsCompleted` failed without that.

**Cost and limits.** None.
