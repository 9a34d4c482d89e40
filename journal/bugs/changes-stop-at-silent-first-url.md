# Commands that change something stopped at a silent first URL

**Found by** a model-run test of [the choice of URL](commands-stop-at-first-url.md). With the first node of `SYNCSET_URL` paused,
`drain` of that node failed after 35 s, and `users delete` after 60 s. An expired certificate on that node made `users delete` fail at once.

**Cause.** The TLS handshake had no timeout of its own, and its failure counted as an unknown outcome, although no request had been sent.

**Fix.** A request that got no connection goes to the next URL. With several URLs, a handshake may take 5 s.

**Alternatives and other places.** Without TLS, the kernel of a paused node accepts the request. Its outcome is then unknown, and the command still fails.

**Test.** `TestWriteGoesToTheNextNodeAfterAHandshakeTimeout` failed without the fix.

**Cost.** A command skips a node whose handshake takes over 5 s.
