# A read-only S3 repository registered with a misspelled `base_path`

**Found by** a model-run test of the operator's tools. The registration got 200, whereas a missing `fs` location gets 400.

**Cause.** The verification of a read-only repository only listed it, and a bucket lists any prefix.

**Fix.** It needs the location's marker or a snapshot's record.

**Test.** `TestReadOnlyBasePathMustHaveARepository` fails without the fix.

**Cost.** A location with neither, as before the first snapshot of a writer that leaves no marker, needs `verify=false`.
