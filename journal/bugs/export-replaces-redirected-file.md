# `export --output /dev/stdout >> FILE` discarded the content of FILE

**Found by** a model-run test of the clients and connectors. A loop over indices kept only the last one.

**Cause.** The path resolved to a regular file, so the export renamed its temporary file over it.

**Fix.** A path that names a file descriptor is opened for appending, like a pipe or device.

**Elsewhere.** `salvage --output` uses the same function.

**Test.** `TestOutputToADescriptorKeepsItsFile` fails without the fix.

**Cost.** None.
