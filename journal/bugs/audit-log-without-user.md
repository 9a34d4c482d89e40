# Administrative changes were logged without their user

**Found by** a model-run test of the limits. With U+017F in place of the `s` of `Basic`, changes were applied and logged with `user=""`.

**Cause.** Authentication compared the scheme with Unicode case folding. The log parses the header again with `net/http`, which folds only ASCII.

**Fix.** Such a header gets 401.

**Alternatives and other places.** The parsers also differed on a carriage return or line feed inside the credentials, which base64 skips. Those get 401 too.

**Test.** `TestNonstandardAuthorizationHeaderIsRefused` failed without the fix.

**Cost.** Two byte searches in the header per request; not measured.
