# The conversion that import advises changes 18-digit parcel numbers

**Found by** a model-run test of the clients and connectors, on `99148f8`.

**Trigger:** A JSON array whose parcel numbers are 18-digit integers, such as SSCC codes. Run the printed `jq -c '.[]'` with Debian 12's jq 1.6, and import its output.

**Effect:** Exit status 0, but both scans are stored under a rounded routing value, with a changed source. GET with the real parcel number gives 404. 2 of 2 runs.

**Cause:** jq before 1.7 converts numbers to float64. `transfer/record.go` `errMultipleLines` and both messages of `layout.go` advise jq without a version.

**Control** (`--control`, exit status 0): the parcel numbers are strings.

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/connectors/import-advice-rounds-numbers/repro.py` is expected to fail.
