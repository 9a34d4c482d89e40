# Bodies were read and parsed before the role was checked

**Found by** a model-labelled review of the fixes for forbidden requests. A user without the role could make a node decompress and parse a `_bulk` of 100 MiB, an `_mget`, a search or a document.

**Cause.** These routes authorize each index that they use, and did so only when they used it. The early check of an index expression also stopped at the first name that did not exist in its empty state,
so it missed the second name of `allowed,forbidden`.

**Fix.** `Route.AuthorizeURL` runs before the body is read, on every route that has a body and authorizes indices itself. It checks the indices of the URL. Where the body names the indices (`_bulk`, `_mget`, a scroll),
it requires the role on some index. Items of such a user are still refused one by one, within the memory budget.

**Test.** `TestNoRouteExpandsItsBodyWithoutBound` announces a body on every path and expects the 403 without sending it. It fails without the fix.

**Cost.** A user who has the role on no index gets a 403 in place of a 200 with refused items, or of an empty search of all indices.
