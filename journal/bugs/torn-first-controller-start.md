# A power cut during a controller's first start makes later starts panic

**Symptom.** A model-run test of power cuts found it. 10 of 30 attempts left a database that could not be opened.

**Cause.** bbolt created `controller.db` in place, and took any non-empty file as initialized.

**Fix.** It is created under a temporary name, and then renamed.

**Test.** `TestDatabaseIsCreatedUnderTemporaryName` failed without that.

**Cost and limits.** None.
