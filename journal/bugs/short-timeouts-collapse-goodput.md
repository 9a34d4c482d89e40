# Clients with short timeouts lower the goodput of an overloaded cluster

**State: open in part.** `tests/knownbugs/testdata/gaps/short-timeouts-collapse-goodput` fails while the goodput is under 70% of the capacity.

`syncset scenario overload --nodes 3 --request-timeout 300ms` offers twice the capacity over 12,000 connections. `secure-overload` does that with TLS.

**The collapse is fixed.** Nearly every request was the first of its connection, and waited in order of arrival until its client had left. 3 to 12% of the capacity was served, and 1% with TLS.
With [one queue for new connections](../connection-admission.md), it is 61 to 68%, and 35 to 59% with TLS.
With [three further changes](../cost-of-overload.md), it is 67 to 80%, and 24 to 49% with TLS.

**What remains.**

- The same cluster serves only 75 to 83% to clients that do not time out, and dropping the excess connections takes about a tenth of its CPU time.
- With TLS, the first seconds serve under a third, and the later ones at most about 60%. Connections that time out in the queue do not extend the pacing,
  because a slow cluster whose clients open a connection per request would then be paced for ever.
