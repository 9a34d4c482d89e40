# A pause during a TLS handshake refused a later request

**Found by** a model-run test of the fixes. It is a regression of [the fix for abandoned large changes](abandoned-large-change-applied.md), and was never released.
A gateway was paused for 2 s while the last message of a handshake arrived. A create with `timeout=1s`, sent 1.5 s after the pause, got 503. That answer was true, but needless.

**Cause.** The socket kept the wait of any unread input until its next write, and the server writes nothing between that message and the first response.

**Fix.** It keeps the wait only of at least 4 KiB. Less cannot have closed the receive window, so the kernel's time of the last arrival is still right when the request is checked.

**Elsewhere.** Headers that wait through a pause no longer refuse a body that the client sends after it.

**Test.** `TestOnlyLargeUnreadInputCountsTowardLaterInput` fails without the fix.

**Cost.** None.
