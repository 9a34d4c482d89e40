# A proxy's page made a cleanup delete the files of complete snapshots

**Found by** a model-run test of the operator's tools. One listing got a 200 with an HTML page during a deletion. The remaining snapshots stayed `SUCCESS`, and could not be restored.

**Cause.** The S3 library decodes any XML or HTML as an empty listing. `loadRecords` took the deletion markers from one listing and the live snapshots from a second, and `checkRecords` compared only the first.

**Fix.** The cleanup derives both from one listing, which it compares with another before each deletion. `checkedTransport` also fails a 200 whose body is no listing, so the request is repeated.

**Elsewhere.** The same page passed for a stored object after a PUT, and for an object's content after a GET. The transport now fails any HTML page. It checks the content as well as the header, so that a server that labels everything as HTML still works.
A reply to a PUT that is a 200 without an HTML page is still trusted.

**Tests.** `TestOneEmptyListingFreesNoInheritedFile` and `TestProxyPageWithStatus200IsRetried`.

**Cost.** None. A cleanup makes one listing fewer.
