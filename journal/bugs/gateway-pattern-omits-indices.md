# A search of all indices through a gateway omitted indices

**Found by** a model-run test of the clients and connectors. A user with `read:*` searched `/_search` through a gateway with `write:scans`, and got 200 with the hits of one index.

**Cause.** "All indices" means those that the client may read, and a gateway's client has only the grants that the certificate has too.

**Fix.** A search, scroll or count expands the expression for the user alone as well, and gets 403 if that gives more indices. Exclusions count, so `*,-private` works.

**Elsewhere.** Listings keep the reduction, which is documented. Other patterns must be covered as written.

**Test.** `TestGatewayServesWhatBothItsCertificateAndTheUserAllow` has the three requests, and fails without the fix.

**Cost.** A second expansion for each search through a gateway with limited grants.
