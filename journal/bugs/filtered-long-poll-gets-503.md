# A long poll of the feed with `filter_path` got 503

**Found by** a model-run test of the fixes. [The timeout of filters](many-source-wildcards-ignore-timeout.md) caused it. A change of 7 MB arrived after 9 s of `wait=30s`, and the poll failed with "use fewer wildcards". Its repetition succeeded.

**Cause.** The filters' deadline was the request's `timeout`, which the wait had already used.

**Fix.** For the feed, the deadline is `timeout` plus `wait`.

**Elsewhere.** The other reads that wait have small responses, which fit the allowance after the deadline.

**Test.** `TestWaitExtendsTheTimeoutOfFilters` fails without the fix.

**Cost.** A slow filter can run for that sum.
