# The conversion that import advises changes 18-digit parcel numbers

**Found by** a model-run test of the clients and connectors, on `99148f8`.

**Trigger:** A JSON array whose parcel numbers are 18-digit integers, such as SSCC codes. Run the printed `jq -c '.[]'` with Debian 12's jq 1.6, and import its output.

**Effect:** Exit status 0, but both scans are stored under a rounded routing value, with a changed source. GET with the real parcel number gives 404. 2 of 2 runs.

**Cause:** jq before 1.7 converts numbers to float64. `transfer/record.go` `errMultipleLines` and both messages of `layout.go` advise jq without a version.

**Control** (`--control`, exit status 0): the parcel numbers are strings.

**Fix.** The messages advise `python3`, whose integers are exact, and `awk`, which joins indented objects without parsing them. One message also put a member name of the input into the advised command; it no longer does.

**Not built.** Naming jq 1.7 in the message: Debian 12 has 1.6, and the command would still run there. A guard in the jq filter leaves those users without a conversion. Reading arrays in `import` would be a feature.

**Elsewhere.** The manual's other uses of jq pass no document through it.

**Test.** `TestAdvisedConversionsKeepLongNumbers` runs each advised command, and imports its output. It replaces the script, which could only run a jq command.

**Cost.** The command needs Python. At first it [rounded fractions](import-advice-rounds-decimals.md).
